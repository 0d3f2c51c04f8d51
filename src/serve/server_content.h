#pragma once

#include "protocol/identifiers.h"
#include "serve/denials.h"
#include "serve/segment_window.h"

namespace braidcast {

// The state of the owning process, which applies to all of its streams.
struct HostState {
  bool is_draining = false;
  double uplink_fraction = 1;    // Of the upload cap: what the link has been measured to carry.
  bool may_drop_packets = true;  // False while all probes over the link arrive.
  Denials denials;
  SiteId site = kDefaultSite;
  PoolTag pool_tag = 0;
  std::shared_ptr<const std::vector<MemberRecord>> neighbors;  // The seeders that count viewers. May be null.
  DataRate replica_rate;    // What the thread receives for all streams but one. Only the first thread runs replicas.
  bool has_catalog = true;  // False until it has the pool's streams and revocations, and while it hears no server.
  std::shared_ptr<const std::vector<Commit>> final_commits;  // Of the streams that have ended. May be null.

  bool operator==(const HostState&) const = default;
};

// What the owning role offers of one stream. Immutable once passed to a server, so that threads can share it.
struct ServerContent {
  StreamNumber stream = kDefaultStream;
  SegmentWindow window;
  std::shared_ptr<const std::vector<MemberRecord>> members;
  SegmentNumber clock_epoch = 0;
  Duration clock_offset{};   // Stream time minus the node's time.
  bool is_accepting = true;  // False while catching up or stale: new connections get no committed rate.
  CorruptionFlags corruption_flags;
  bool has_open_stream = false;          // As in a Welcome.
  std::shared_ptr<const SeederKey> key;  // Null for that of the server's configuration.
  bool exceeds_admitted_rate = false;    // Its clients get only the capacity that those of other streams leave.
  std::optional<DataRate> live_rate;     // Unset unless a StreamListEntry calls it live.

  [[nodiscard]] std::string_view get_stream_name() const { return key ? key->get_stream_name() : std::string_view{}; }
  [[nodiscard]] ClockReading read_clock(TimePoint now) const {
    return {clock_epoch, StreamTime{clock_epoch != 0 ? now.time_since_epoch() + clock_offset : Duration{}}};
  }
};

// Receives each change of what a process serves.
class ContentSink {
 public:
  virtual ~ContentSink() = default;

  virtual void set_host_state(TimePoint now, const HostState& state) = 0;
  // Adds the stream of `content`, or replaces its content.
  virtual void set_content(TimePoint now, std::shared_ptr<const ServerContent> content) = 0;
  virtual void remove_stream(TimePoint now, StreamNumber stream) = 0;
};

}  // namespace braidcast
