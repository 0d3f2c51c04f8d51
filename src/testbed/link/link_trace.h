// The measured capacity of a link over time. docs/scenarios.md describes the file formats.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "testbed/link/link_profile.h"

namespace braidcast {

// A piecewise constant rate that repeats in both directions of time. A position is the number of bytes that the link
// can carry from time 0 to a time.
class LinkTrace {
 public:
  // Appends a period that ends at `end_time` and carries `byte_count`. Requires an `end_time` after the last one.
  void add_period(LinkTime end_time, double byte_count);

  [[nodiscard]] LinkTime get_duration() const { return points_.back().time; }
  [[nodiscard]] DataRate get_peak_rate() const { return peak_rate_; }
  // The rest requires a peak rate above 0.
  [[nodiscard]] DataRate compute_mean_rate(LinkTime start_time, LinkTime end_time) const;
  [[nodiscard]] double find_position(LinkTime time) const;
  // The first time at which the link reaches `position`, or kLinkNever if that is beyond the range of LinkTime.
  [[nodiscard]] LinkTime find_time(double position) const;

 private:
  struct Point {
    LinkTime time{};
    double position = 0;
  };

  std::vector<Point> points_{Point{}};
  DataRate peak_rate_;
};

// Throws a UserError that names `source_name` and the line.
LinkTrace parse_link_trace(std::string_view text, std::string_view source_name);

// How one link uses a trace.
struct TracedLink {
  std::shared_ptr<const LinkTrace> trace;  // Null for a link with a constant rate.
  LinkTime start_time{};                   // When the trace is at its time 0.
  DataSize queue_size;

  [[nodiscard]] double find_position(LinkTime time) const { return trace->find_position(time - start_time); }
};

}  // namespace braidcast
