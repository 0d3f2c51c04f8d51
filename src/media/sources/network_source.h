#pragma once

#include <list>

#include "media/sources/feed.h"
#include "media/sources/source.h"

namespace braidcast {

// Follows one feed at a time, so that two encoders are never interleaved. Another feed takes over, with all that it has
// sent meanwhile, when the current one has no more media. Every decision uses arrival times, so a backlog is treated as
// it would have been live.
class NetworkSource : public Source {
 public:
  // Longer than the gap between frames, and short enough for a viewer's buffer to cover a switch.
  static constexpr Duration kSenderTimeout = 300ms;

  explicit NetworkSource(SourceContext context) : context_(std::move(context)) {}

  [[nodiscard]] InputKind get_kind() const final { return InputKind::kNetwork; }
  SourceData read_data(Duration timeout) final;
  [[nodiscard]] std::string get_problem() const final;

 protected:
  enum class Problem : std::uint8_t { kOverflow, kFormat, kSocket, kStreamId, kPassphrase, kRepetition, kDamage };

  // Waits for at most `timeout`. Returns std::nullopt only if no message is queued.
  virtual std::optional<SenderMessage> receive_message(Duration timeout) = 0;
  [[nodiscard]] const SourceContext& get_context() const { return context_; }
  // Logs why an encoder's stream is kept out, and keeps it for get_problem.
  void report_problem(Problem kind, std::string message);

 private:
  void route_message(const SenderMessage& message);
  void switch_feed();
  void trim_standby_feeds();
  // Of the current feed.
  [[nodiscard]] TimePoint get_last_media_time() const;
  // When the successor takes over, or kNever.
  TimePoint get_switch_time();
  std::list<Feed>::iterator find_successor();
  std::list<Feed>::iterator get_first_standby() { return std::next(feeds_.begin(), has_current_feed_ ? 1 : 0); }

  SourceContext context_;
  std::list<Feed> feeds_;  // The first is the current one, if has_current_feed_.
  bool has_current_feed_ = false;
  RepeatFilter filter_;
  TimePoint now_ = kDistantPast;             // All messages up to this time have been received.
  std::optional<InputTransport> transport_;  // As last reported.
  std::string problem_;
  TimePoint problem_time_ = kDistantPast;
  std::map<Problem, WarningLimiter> problem_warning_limiters_;
  WarningLimiter standby_warning_limiter_;
  WarningLimiter switch_log_limiter_;
};

}  // namespace braidcast
