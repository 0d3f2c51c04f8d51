#include "media/ts/input_loss_detector.h"

#include <algorithm>
#include <utility>

namespace braidcast {
namespace {

constexpr std::size_t kCounterPeriod = 16;
constexpr std::size_t kPauseCount = 16;
constexpr int kRecentPauseCount = 4;
// A muxer sends the other PIDs with a frame, so even a steady pause varies by a frame interval.
constexpr Duration kMinPauseVariation = 40ms;
constexpr Duration kPauseJitter = 10ms;
// A counter counts as evidence from a minimum score on. Each consecutive value adds 1, and each jump that no known loss
// explains subtracts a penalty. Many muxers are careless with the counters of tables, and few with those of media.
constexpr int kMaxScore = 32;
constexpr int kMinTableScore = 4;
constexpr int kMinProofScore = 16;  // Against sequence numbers that show no loss.
constexpr int kTablePenalty = 16;
// The timestamps of one encoder stay this close to the arrival times.
constexpr Duration kMaxClockError = 1s;

}  // namespace

void InputLossDetector::add_run(PacketRun run) {
  Bytes packets = std::exchange(run.packets, {});
  append_entry(std::move(run));
  Entry& entry = entries_.back();
  entry.equals_previous = packets == last_packets_;
  // It may be a duplicate, have too few sync bytes to confirm the alignment, or be the one that was just missing.
  entry.may_fit_by_chance =
      entry.run.is_unverified &&
      (entry.run.is_repeated || (entry.run.starts_within_packet && packets.size() < 3 * kTsPacketSize) ||
       last_ingest_time_ - last_loss_time_ < kMaxHoldDuration);
  if (is_loss(entry.run.continuity)) mark_entry(entry);
  if (entry.run.continuity == Continuity::kNewSender) {
    entry.run.is_unverified = true;
    const std::uint16_t pid = parser_.get_tables().get_program().boundary_stream.pid;
    entry.condition = FrameCondition{.accepts_keyframe = pids_[pid].window.is_complete};
  }
  visit_packets(packets, [&](TsPacket packet) {
    read_packet(packet);
    append_bytes(entries_.back().run.packets, packet.get_bytes());
  });
  min_packet_count_ = std::clamp<std::int64_t>(std::ssize(packets) / std::int64_t{kTsPacketSize}, 1, min_packet_count_);
  last_packets_ = std::move(packets);
}

std::vector<PacketRun> InputLossDetector::take_runs(TimePoint now) {
  std::vector<PacketRun> runs;
  for (; !entries_.empty(); entries_.pop_front()) {
    PacketRun& run = entries_.front().run;
    if (now < run.ingest_time + kMaxHoldDuration && awaits_evidence(entries_.front())) break;
    // That packet has bytes from both sides of the loss.
    if (run.starts_within_packet && is_loss(run.continuity)) {
      run.packets.erase(run.packets.begin(), run.packets.begin() + kTsPacketSize);
    }
    runs.push_back(std::move(run));
  }
  return runs;
}

void InputLossDetector::append_entry(PacketRun run) {
  run.ingest_time = std::max(run.ingest_time, last_ingest_time_);  // A copy that takes over may be the earlier one.
  const TimePoint previous_time = std::exchange(last_ingest_time_, run.ingest_time);
  entries_.push_back({.run = std::move(run), .index = ++last_index_, .previous_time = previous_time});
}

template <typename Visitor>
void InputLossDetector::visit_suspects(Window window, Visitor visit) {
  // A PES packet that broke off before a known loss shows an earlier one.
  if (window.loss_index != kNoIndex && window.is_complete) return;
  // A relay that forms new datagrams puts a loss within one.
  if (window.confirmed_index == last_index_ && entries_.back().run.is_unverified) {
    append_entry({.ingest_time = last_ingest_time_, .is_unverified = true});
  }
  if (last_ingest_time_ < window.start_time + window.min_delay) window.min_delay = {};
  for (Entry& entry : entries_) {
    if (entry.run.is_unverified && window.contains_entry(entry)) visit(entry);
  }
}

void InputLossDetector::read_packet(TsPacket packet) {
  const std::uint16_t pid = packet.get_pid();
  const LengthChecker::Result lengths = length_checker_.read_packet(packet);
  if (pid == kNullPid) return;
  has_pat_since_frame_ |= pid == kPatPid;
  PidState& state = pids_[pid];
  const bool is_media = media_detector_.read_packets(packet.get_bytes());
  if (is_media) last_media_time_ = last_ingest_time_;
  const ContinuityCounter::Step step = state.counter.read_packet(packet);
  const bool has_payload = !packet.get_payload().empty();
  if (has_payload) check_counter(state, packet, step, is_media);
  if (lengths.has_wrong_pes_length) {
    const bool is_located = step != ContinuityCounter::Step::kConsecutive || state.window.has_pause;
    mark_window(is_located ? state.window : state.length_window);
  }
  if (packet.starts_unit()) {
    state.length_window = open_window();
    state.length_window.cut_delay = 2 * kMaxHoldDuration;
  }
  state.length_window.is_awaited = length_checker_.has_unconfirmed_length(pid);
  if (packet.get_pcr()) {
    // The network loses and repeats whole datagrams, so a smaller error is the multiplexer's.
    if (std::abs(lengths.excess_packet_count) >= min_packet_count_ && step != ContinuityCounter::Step::kJump &&
        !remove_duplicates(state.pcr_window, lengths.excess_packet_count)) {
      mark_window(state.pcr_window);
    }
    state.pcr_window = open_window();
    state.pcr_window.is_awaited = lengths.has_constant_rate;
  }
  if (has_payload) advance_window(state, packet, is_media);
  if (const std::optional<Frame> frame = parser_.read_packet(packet).frame) check_frame(*frame);
}

void InputLossDetector::check_counter(PidState& state, TsPacket packet, ContinuityCounter::Step step, bool is_media) {
  // A muxer that starts again, as for each chunk of a recording, counts every PID from 0 and begins with a keyframe.
  const bool starts_count = packet.get_continuity_counter() == 0 && packet.starts_unit() && state.window.is_complete;
  const bool may_restart = std::exchange(state.may_restart, false);
  if (starts_count ? packet.get_pid() == kPatPid : is_media && may_restart) {
    for (auto& [pid, other] : pids_) other.may_restart = starts_count;
  }

  int& score = state.scores.at(packet.starts_unit() ? 1 : 0);
  if (step == ContinuityCounter::Step::kConsecutive) score = std::min(score + 1, kMaxScore);
  // DuplicateFilter passes a repeated datagram of tables that may be the start of a new count.
  const bool repeats_tables = step == ContinuityCounter::Step::kDuplicate && !is_media &&
                              entries_.back().run.is_repeated && score >= kMinTableScore;
  if (step != ContinuityCounter::Step::kJump && !repeats_tables) return;
  // Splices and restarts jump between PES packets. A jump within one is a loss, even if it lies before the sender.
  if (is_media && !packet.starts_unit() && !entries_.back().run.is_unverified && score >= kMinProofScore &&
      state.window.loss_index == kNoIndex) {
    if (!entries_.back().run.packets.empty()) append_entry({.ingest_time = last_ingest_time_});
    return mark_entry(entries_.back());
  }
  // A silence since the previous table is where that counter's loss lies, and confirms a counter that is still new.
  const auto outage = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return !is_media && state.window.contains_entry(entry) && entry.follows_outage();
  });
  if (outage != entries_.end()) state.window.confirmed_index = outage->index - 1;
  const bool is_reliable = score >= (is_media || outage != entries_.end() ? 0 : kMinTableScore);
  if (state.window.loss_index == kNoIndex) score = std::max(score - (is_media ? 1 : kTablePenalty), -kMaxScore);
  const bool is_restart = starts_count && (may_restart || !is_media);
  if (is_restart) length_checker_.record_discontinuity();
  if (!is_reliable) return;
  if (!is_restart) return mark_window(state.window);
  if (is_media && packet.get_pid() != parser_.get_tables().get_program().boundary_stream.pid) return;
  visit_suspects(state.window, [](Entry& entry) {
    entry.condition = FrameCondition{entry.condition.value_or(FrameCondition{}).accepts_keyframe, false};
  });
}

void InputLossDetector::check_frame(const Frame& frame) {
  if (frame.lacks_reference_pictures && frame_window_.confirmed_index < last_index_) mark_window(frame_window_);
  const Ticks step = subtract_timestamps(frame.timestamp, std::exchange(frame_timestamp_, frame.timestamp));
  const Duration arrival_step = last_ingest_time_ - frame_window_.start_time;
  const bool has_same_clock = step >= 0s && std::chrono::round<Duration>(step) <= arrival_step + kMaxClockError;
  for (Entry& entry : entries_) {
    const std::optional<FrameCondition> condition = std::exchange(entry.condition, std::nullopt);
    if (condition && !(condition->accepts_keyframe && frame.is_keyframe) &&
        !(condition->accepts_same_clock && has_same_clock)) {
      mark_entry(entry);
    }
  }
  if (!std::exchange(has_pat_since_frame_, false) && frame.is_keyframe) {
    for (auto& [pid, state] : pids_) {
      Window& window = state.window;
      window.min_delay = std::min(window.min_delay, window.keyframe_delay);
      window.cut_delay = std::min(window.cut_delay, window.keyframe_delay);
    }
  }
  if (planner_.add_frame(frame, false)) last_cut_index_ = last_index_;
  frame_window_ = open_window();
  frame_window_.is_awaited = frame.interval < kMaxHoldDuration / 2 &&
                             parser_.get_tables().get_program().boundary_stream.kind == StreamKind::kH264Video;
}

void InputLossDetector::advance_window(PidState& state, TsPacket packet, bool is_media) {
  // A pause within a PES packet may be a loss of 16 packets, which only its declared length can show. That takes over a
  // frame, and at least half as long as the PID's previous 16 packets.
  std::deque<TimePoint>& times = state.packet_times;
  const Duration period = times.empty() ? 0s : times.back() - times.front();
  times.push_back(last_ingest_time_);
  if (times.size() > kCounterPeriod + 1) times.pop_front();
  if (!packet.starts_unit() && !state.window.is_complete && state.window.loss_index == kNoIndex &&
      last_ingest_time_ - state.window.start_time > std::max(kMinPauseVariation + kPauseJitter, period / 2) &&
      length_checker_.has_unconfirmed_length(packet.get_pid())) {
    state.window.has_pause = true;
    return;
  }
  Window window = open_window();
  if (packet.starts_unit() && state.window.start_time != kDistantPast && state.window.loss_index == kNoIndex) {
    state.pauses.push_back(window.start_time - state.window.start_time);
    if (state.pauses.size() > kPauseCount) state.pauses.pop_front();
  }
  window.is_complete = !is_media || length_checker_.is_pes_complete(packet.get_pid()).value_or(packet.has_stuffing());
  // The counter of a duplicate can fit by chance, and so can that of the end of another PES packet.
  if (is_media && (entries_.back().run.is_repeated || (packet.has_stuffing() && !window.is_complete))) {
    window.confirmed_index = std::min(state.window.confirmed_index, last_index_ - 1);
    window.is_complete = false;
  }
  if (!window.is_complete || state.pauses.empty()) {
    window.is_awaited = true;
  } else {
    const auto recent_pauses =
        state.pauses.end() - std::min<std::ptrdiff_t>(std::ssize(state.pauses), kRecentPauseCount);
    const auto [shortest, longest] = std::minmax_element(recent_pauses, state.pauses.end());
    window.min_delay = *shortest / 2;
    window.cut_delay = *longest - kMinPauseVariation - kPauseJitter;
    // A muxer shortens the pause between tables only to put them before a keyframe.
    Duration& delay = is_media ? window.cut_delay : window.keyframe_delay;
    delay = std::min(delay, std::ranges::min(state.pauses) - kPauseJitter);
    window.is_awaited = *longest <= kMaxHoldDuration;
  }
  state.window = window;
}

// A packet that spans two datagrams has the header of the first, so it confirms nothing about the second.
InputLossDetector::Window InputLossDetector::open_window() const {
  const Entry& entry = entries_.back();
  const bool spans_datagrams = entry.run.starts_within_packet && entry.run.packets.empty();
  const std::int64_t index = entry.index - (spans_datagrams ? 1 : 0);
  return {.confirmed_index = index,
          .loss_index = last_loss_index_ > index ? last_loss_index_ : kNoIndex,
          .start_time = spans_datagrams ? entry.previous_time : entry.run.ingest_time};
}

void InputLossDetector::mark_window(const Window& window) {
  visit_suspects(window, [this](Entry& entry) { mark_entry(entry); });
}

void InputLossDetector::mark_entry(Entry& entry) {
  // This loss will explain any failure of the checks that an earlier outage still awaits.
  for (Entry& earlier : entries_) {
    if (earlier.index < entry.index && earlier.follows_outage() && awaits_evidence(earlier)) record_loss(earlier);
  }
  if (entry.index > entries_.front().index) {
    Entry& previous = entries_[entry.index - 1 - entries_.front().index];
    if (previous.may_fit_by_chance) record_loss(previous);
  }
  record_loss(entry);
}

void InputLossDetector::record_loss(Entry& entry) {
  Continuity& continuity = entry.run.continuity;
  continuity = continuity >= Continuity::kNewSender ? Continuity::kBroken : Continuity::kAfterLoss;
  last_loss_index_ = std::max(last_loss_index_, entry.index);
  last_loss_time_ = last_ingest_time_;
  const auto update_window = [&](Window& window) {
    if (entry.index > window.confirmed_index) window.loss_index = std::min(window.loss_index, entry.index);
  };
  for (auto& [pid, state] : pids_) {
    for (Window* window : {&state.window, &state.pcr_window, &state.length_window}) update_window(*window);
  }
  update_window(frame_window_);
  length_checker_.record_discontinuity();
  parser_.record_loss();
}

bool InputLossDetector::remove_duplicates(const Window& window, std::int64_t packet_count) {
  std::vector<Entry*> repeats;
  for (Entry& entry : entries_) {
    if (entry.run.is_unverified && entry.equals_previous && !entry.run.starts_within_packet &&
        entry.index < last_index_ && window.contains_entry(entry)) {
      repeats.push_back(&entry);
    }
  }
  if (packet_count <= 0 || repeats.empty() || repeats[0]->run.packets.empty()) return false;
  const auto [count, remainder] =
      std::div(packet_count * std::int64_t{kTsPacketSize}, std::ssize(repeats[0]->run.packets));
  const bool are_adjacent = repeats.back()->index - repeats.front()->index < std::ssize(repeats);
  if (remainder != 0 || count > std::ssize(repeats) || (count < std::ssize(repeats) && !are_adjacent)) return false;
  for (Entry* entry : std::span(repeats).first(count)) entry->run.packets.clear();
  return true;
}

bool InputLossDetector::awaits_evidence(const Entry& entry) const {
  if (!entry.run.is_unverified || is_loss(entry.run.continuity)) return false;
  if (entry.condition || (entry.index == last_index_ && entry.may_fit_by_chance)) return true;
  const auto is_open = [&](const Window& window) {
    return window.is_awaited && window.contains_entry(entry) &&
           entry.previous_time <= window.start_time + kMaxHoldDuration &&
           (entry.index > last_cut_index_ || entry.run.ingest_time >= window.start_time + window.cut_delay);
  };
  return is_open(frame_window_) || std::ranges::any_of(pids_, [&](const auto& pid) {
           return is_open(pid.second.window) || is_open(pid.second.pcr_window) || is_open(pid.second.length_window);
         });
}

}  // namespace braidcast
