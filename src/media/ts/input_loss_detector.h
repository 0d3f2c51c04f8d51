// Decides from the stream itself whether anything is missing where no sequence number tells: between plain UDP
// datagrams, at a change of sender, and before a sender that relays a damaged stream.
//
// Evidence comes after the loss: a counter jumps only in the next packet of its PID. A run is therefore held until each
// PID that was due before it has shown its next packet, so that the mark precedes every byte from behind the loss.
// Only the wait at a cut delays a segment, so there a PID with a steady interval counts as due much later.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "media/ts/cut_planner.h"
#include "media/ts/filler_gate.h"
#include "media/ts/length_checker.h"
#include "media/ts/packet_run.h"
#include "media/ts/stream_parser.h"

namespace braidcast {

class InputLossDetector {
 public:
  // Above the 350 ms that ffmpeg leaves between audio PES packets.
  static constexpr Duration kMaxHoldDuration = 420ms;

  explicit InputLossDetector(Duration segment_duration = kDefaultSegmentDuration) : planner_(segment_duration) {}

  void add_run(PacketRun run);
  // Returns the runs that need not be held at `now`, with kAfterLoss on each that may follow a detected loss.
  std::vector<PacketRun> take_runs(TimePoint now);
  // The ingest time of the first run that take_runs has left, or kNever.
  [[nodiscard]] TimePoint get_hold_time() const { return entries_.empty() ? kNever : entries_.front().run.ingest_time; }
  // The ingest time of the latest run with media.
  [[nodiscard]] TimePoint get_last_media_time() const { return last_media_time_; }

 private:
  static constexpr std::int64_t kNoIndex = INT64_MAX;
  static constexpr Duration kMinOutageDuration = 100ms;

  // The kinds of frame that show that nothing is missing before a run.
  struct FrameCondition {
    bool accepts_keyframe = true;
    bool accepts_same_clock = true;
  };

  struct Entry {
    PacketRun run;
    std::int64_t index = 0;
    TimePoint previous_time{};  // Of the previous run.
    bool equals_previous = false;
    bool may_fit_by_chance = false;           // Only the next run shows whether it is in sequence.
    std::optional<FrameCondition> condition;  // For the next frame.

    [[nodiscard]] bool follows_outage() const { return run.ingest_time - previous_time > kMinOutageDuration; }
  };

  // The entries that one check, such as that of a PID's counter, has yet to confirm.
  struct Window {
    std::int64_t confirmed_index = 0;
    std::int64_t loss_index = kNoIndex;  // Of the first known loss after it, which explains a failure of the check.
    TimePoint start_time = kDistantPast;
    Duration min_delay{};  // From `start_time` to the earliest time at which the next packet is expected.
    Duration cut_delay{};  // The same if the interval stays steady, which the entries up to a cut assume.
    // Limits both once a keyframe has arrived without a PAT before it.
    Duration keyframe_delay = Duration::max();
    bool is_awaited = false;  // The next packet is expected within kMaxHoldDuration.
    bool is_complete = true;  // No PES packet is open.
    bool has_pause = false;   // Within that packet.

    [[nodiscard]] bool contains_entry(const Entry& entry) const {
      return entry.index > confirmed_index && entry.index < loss_index &&
             entry.run.ingest_time >= start_time + min_delay;
    }
  };

  struct PidState {
    ContinuityCounter counter;
    // How reliable the counter has been, within units and at their starts.
    std::array<int, 2> scores{};
    bool may_restart = false;
    std::deque<Duration> pauses;         // The latest ones between its units.
    std::deque<TimePoint> packet_times;  // Of its counter's latest period.
    Window window;
    Window pcr_window;
    Window length_window;  // Since the start of its PES packet. It delays no cut.
  };

  void append_entry(PacketRun run);
  void read_packet(TsPacket packet);
  void check_counter(PidState& state, TsPacket packet, ContinuityCounter::Step step, bool is_media);
  void check_frame(const Frame& frame);
  void advance_window(PidState& state, TsPacket packet, bool is_media);
  [[nodiscard]] Window open_window() const;
  // Calls `visit` with each held entry that may follow the loss that a failure of the check of `window` shows.
  template <typename Visitor>
  void visit_suspects(Window window, Visitor visit);
  void mark_window(const Window& window);
  // Also marks its predecessor, if that may have fitted by chance, and any held entry after an unconfirmed outage.
  void mark_entry(Entry& entry);
  void record_loss(Entry& entry);
  // Returns whether repeated datagrams in `window` account for `packet_count` packets in only one way.
  bool remove_duplicates(const Window& window, std::int64_t packet_count);
  [[nodiscard]] bool awaits_evidence(const Entry& entry) const;

  StreamParser parser_;
  CutPlanner planner_;
  MediaDetector media_detector_;
  LengthChecker length_checker_;
  std::map<std::uint16_t, PidState> pids_;
  Window frame_window_;
  std::uint64_t frame_timestamp_ = 0;
  bool has_pat_since_frame_ = false;
  std::deque<Entry> entries_;
  std::int64_t last_index_ = 0;
  std::int64_t last_cut_index_ = 0;
  std::int64_t last_loss_index_ = 0;
  TimePoint last_loss_time_ = kDistantPast;
  TimePoint last_media_time_ = kDistantPast;
  TimePoint last_ingest_time_ = kDistantPast;
  Bytes last_packets_;
  std::int64_t min_packet_count_ = 16;  // Of a run, or a counter's period if that is less.
};

}  // namespace braidcast
