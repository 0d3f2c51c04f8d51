#include "unit/protocol/continuity_model.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>
#include <utility>

#include "protocol/feed_lock.h"

namespace braidcast {
namespace {

using enum ModelMutation;

constexpr int kSegmentCount = 32;
constexpr std::uint32_t kSegmentSize = 1000;
constexpr int kNoLoop = kSegmentCount;
constexpr SegmentNumber kFirstEpoch = 1000;
constexpr SegmentNumber kSecondEpoch = 2000;
constexpr Duration kTakeoverDelay = 500ms;  // From the end of the last segment that the standby hears of.

struct Outage {
  int first_index = 0;
  int end_index = 0;
};

struct History {
  int loop_length = kNoLoop;
  Duration lag{};         // Of the standby's copy, beyond what is declared.
  int start_index = 0;    // Of the standby's input.
  int heard_count = 0;    // The commits that the standby knows. The primary may go on, as in a split network.
  Outage primary_outage;  // Of its input.
  Outage standby_outage;
  bool is_delay_declared = false;  // Then `lag` is within the dating tolerance.
};

struct Arrival {
  int source_index = 0;
  MediaDigest digest = 0;
  Duration time{};
  InputOffset offset = 0;
  InputOffset input_run = 0;

  [[nodiscard]] MediaTimestamp get_end_timestamp() const { return static_cast<MediaTimestamp>(90'000 * (digest + 1)); }
};

struct ModelCommit : Commit {
  int source_index = 0;
};

std::vector<Arrival> receive_feed(int loop_length, Duration lag, int start_index, Outage outage) {
  std::vector<Arrival> arrivals;
  for (int index = start_index; index < kSegmentCount; ++index) {
    if (index >= outage.first_index && index < outage.end_index) continue;
    const InputOffset offset = arrivals.size() * kSegmentSize;
    const bool continues_run = !arrivals.empty() && arrivals.back().source_index == index - 1;
    arrivals.push_back({index, static_cast<MediaDigest>(index % loop_length + 1), 1s * index + lag, offset,
                        continues_run ? arrivals.back().input_run : offset});
  }
  return arrivals;
}

Duration get_time(const Commit& commit) { return commit.descriptor.ingest_time.time_since_epoch(); }

// Without `gap`, the first of `arrivals` continues the run of `previous`.
std::vector<ModelCommit> publish_arrivals(std::span<const Arrival> arrivals, SegmentNumber epoch, Commit previous,
                                          std::optional<Gap> gap, bool continues_bytes) {
  std::vector<ModelCommit> commits;
  for (const Arrival& arrival : arrivals) {
    if (!commits.empty() && arrival.offset == arrival.input_run) {
      const Duration interval = arrival.time - get_time(previous) - previous.duration;
      gap = Gap{interval, interval - kDatingTolerance, interval + kDatingTolerance};
      continues_bytes = false;
    }
    ModelCommit commit{previous, arrival.source_index};
    commit.descriptor.segment = epoch + commits.size();
    commit.descriptor.epoch = epoch;
    commit.descriptor.ingest_time = StreamTime{arrival.time};
    commit.descriptor.position = previous.get_end_position() + gap.value_or(Gap{}).duration;
    commit.media_size = kSegmentSize;
    commit.duration = 1s;
    commit.digest = arrival.digest;
    commit.previous_digest = continues_bytes ? previous.digest : 0;
    commit.end_timestamp = arrival.get_end_timestamp();
    commit.flags.has_irregular_timestamps = arrival.digest != static_cast<MediaDigest>(arrival.source_index) + 1;
    commit.offset = gap ? 0 : previous.get_end_offset();
    if (gap) {
      commit.previous_run = previous.run;
      commit.run = commit.descriptor.segment;
      commit.position_error.add_gap(*gap);
    }
    previous = commits.emplace_back(commit);
    gap.reset();
    continues_bytes = true;
  }
  return commits;
}

// What the standby publishes in one history.
class ModelStandby {
 public:
  ModelStandby(const History& history, std::span<const ModelCommit> heard, ModelMutation mutation)
      : input_(receive_feed(history.loop_length, history.lag, history.start_index, history.standby_outage)),
        heard_(heard),
        mutation_(mutation),
        is_looping_(std::ranges::any_of(heard, [&](const Commit& commit) {
          return std::ranges::count(heard, commit.digest, &Commit::digest) > 1;
        })) {}

  // Decides again after each segment of the input, until it finds where to continue.
  [[nodiscard]] std::vector<ModelCommit> take_over() const {
    const Duration takeover_time = get_time(heard_.back()) + 1s + kTakeoverDelay;
    const std::size_t first_count =
        std::ranges::upper_bound(input_, takeover_time - 1s, {}, &Arrival::time) - input_.begin();
    for (std::size_t count = std::max<std::size_t>(first_count, 1); count <= input_.size(); ++count) {
      if (auto commits = continue_stream(std::span(input_).first(count)); !commits.empty()) return commits;
    }
    return {};
  }

 private:
  [[nodiscard]] SearchResult search_input(std::span<const Arrival> input, const Commit& commit) const {
    SearchResult result;
    const Duration max_lag = mutation_ == kNoLateCopySearch ? kDatingTolerance : kMaxCopyLag + kDatingTolerance;
    for (const Arrival& arrival : input) {
      const Duration lag = arrival.time - get_time(commit);
      if (arrival.digest == commit.digest && abs(lag) <= max_lag)
        result.matches.push_back({arrival.offset - commit.offset, arrival.input_run, lag});
      // The covered lags are those of the last run that begins by the commit's time, or of the first.
      const Duration run_lag = input[arrival.input_run / kSegmentSize].time - get_time(commit);
      if (run_lag <= 0s || arrival.input_run == 0) result.covered_lags = {run_lag, lag};
    }
    if (mutation_ == kClosestMatch && !result.matches.empty())
      result.matches = {std::ranges::min(result.matches, {}, [](const Alignment& match) { return abs(match.lag); })};
    if (mutation_ == kPartialWindow) result.covered_lags = {-1h, 1h};
    if (mutation_ == kNoDelayMeasurement) result.covered_lags.max = std::min<Duration>(result.covered_lags.max, 0s);
    return result;
  }

  [[nodiscard]] bool ends_alignment(const Arrival& arrival, const Alignment& alignment) const {
    return arrival.input_run != alignment.input_run && mutation_ != kLockSurvivesLoss;
  }

  // Also returns the lags that remain possible.
  [[nodiscard]] std::pair<std::optional<FeedLock>, LagRange> compute_lock(std::span<const Arrival> input) const {
    const bool is_declared = heard_.back().flags.is_delay_declared;
    std::optional<FeedLock> lock;
    LockContext context{.known_lag = is_declared ? std::optional<Duration>(0s) : std::nullopt};
    LagRange lags = kUnknownLag;
    for (const Commit& commit : heard_) {
      const SearchResult result = search_input(input, commit);
      if (lock) {
        std::erase_if(lock->alignments, [&](const Alignment& alignment) {
          const std::size_t index = (commit.offset + alignment.displacement) / kSegmentSize;
          return commit.offset == 0 || (index < input.size() && (input[index].digest != commit.digest ||
                                                                 ends_alignment(input[index], alignment)));
        });
        if (lock->alignments.empty()) lock.reset();
      }
      context.previous_offset = commit.offset > 0 ? std::optional(commit.offset - kSegmentSize) : std::nullopt;
      context.is_looping = is_looping_ && mutation_ != kClosestMatch;
      context.max_lag = limit_lag(lags.max, result);
      lock = update_lock(lock, commit, result, context);
      lags.max = std::max({context.max_lag, lock ? lock->get_latest().lag : 0s, kDatingTolerance});
    }
    return {lock, is_declared || mutation_ == kNoLateCopySearch ? kKnownLag : lags};
  }

  [[nodiscard]] std::vector<ModelCommit> continue_stream(std::span<const Arrival> input) const {
    const Commit& last = heard_.back();
    const auto [lock, lags] = compute_lock(input);
    const bool is_regular = !last.flags.has_irregular_timestamps;
    std::size_t index = 0;
    if (lock) {
      const Alignment& latest = lock->get_latest();
      // Its own iteration may be about to arrive.
      if (!lock->is_exact() && input.back().time - get_time(last) <= kDatingTolerance) return {};
      index = (last.get_end_offset() + latest.displacement) / kSegmentSize;
      if (index > input.size() || index == input_.size()) return {};
      const bool is_latest = lock->is_exact() || is_regular || lags.max <= std::max(latest.lag, kDatingTolerance);
      if (is_latest && !ends_alignment(input_[index], latest)) {
        const bool is_lag_confirmed = is_regular && abs(latest.lag) <= kDatingTolerance;
        std::optional<Gap> gap = Gap{0s, 0s, latest.lag - (is_lag_confirmed ? kKnownLag : lags).min};
        if (lock->is_exact() || mutation_ == kSilentOmission) gap.reset();
        return publish_arrivals(std::span(input_).subspan(index), kSecondEpoch, last, gap, true);
      }
    }
    for (; index < input.size(); ++index) {
      const Duration interval = input[index].time - get_time(last) - last.duration;
      std::optional<Duration> step = compute_timestamp_step(last, input[index].get_end_timestamp(), 1s);
      if (is_looping_ || mutation_ == kNoLateCopySearch) step.reset();
      std::optional<Gap> gap = measure_unproven_gap(last, interval, step, lags);
      if (!gap && mutation_ == kNoGuardInterval && interval > -kDatingTolerance) gap = Gap{0s, 0s, kDatingTolerance};
      if (gap) return publish_arrivals(std::span(input_).subspan(index), kSecondEpoch, last, gap, false);
    }
    return {};
  }

  std::vector<Arrival> input_;
  std::span<const ModelCommit> heard_;
  ModelMutation mutation_;
  bool is_looping_;  // The commits show that.
};

// Until the stream has passed the end of its first iteration, a copy that is whole iterations early gives the same
// input as a copy of a feed that does not loop.
bool is_ambiguous(const History& history, const Commit& last_heard) {
  return !last_heard.flags.has_irregular_timestamps && history.lag < -kDatingTolerance &&
         history.lag + 1s * history.loop_length <= kUnknownLag.max;
}

// Requirement 2: a feed that does not loop, and an input that has covered the lag on both sides of a commit.
bool requires_exact_takeover(const History& history) {
  const Duration window = abs(history.lag) <= kDatingTolerance ? kDatingTolerance : kMaxCopyLag;
  const Duration covered_duration = 1s * (history.heard_count - history.start_index) - std::max(history.lag, 0us);
  return history.loop_length == kNoLoop && history.primary_outage.end_index == 0 &&
         history.standby_outage.end_index == 0 && covered_duration >= 2 * window + 3s;
}

class ModelChecker {
 public:
  explicit ModelChecker(ModelMutation mutation) : mutation_(mutation) {}

  void check_history(const History& history) {
    Commit origin{.descriptor = {.timeline = kFirstEpoch},
                  .flags = {.is_delay_declared = history.is_delay_declared},
                  .run = kFirstEpoch};
    if (history.is_delay_declared && abs(history.lag) > kDatingTolerance) return;
    const std::vector<ModelCommit> primary = publish_arrivals(
        receive_feed(history.loop_length, 0s, 0, history.primary_outage), kFirstEpoch, origin, std::nullopt, false);
    if (history.heard_count >= std::ssize(primary)) return;
    const auto heard = std::span(primary).first(history.heard_count);
    ++(is_ambiguous(history, heard.back()) ? result_.ambiguous_history_count : result_.history_count);
    if (is_ambiguous(history, heard.back())) return;
    const std::vector<ModelCommit> standby = ModelStandby(history, heard, mutation_).take_over();
    if (requires_exact_takeover(history) && (standby.empty() || standby.front().run != heard.back().run))
      add_defect("needless_break", history, "");
    for (const ModelCommit& second : standby) {
      for (const ModelCommit& first : primary) {
        check_pair(history, first, second);
        check_pair(history, second, first);
      }
      for (const ModelCommit& first : standby) check_pair(history, first, second);
    }
  }

  [[nodiscard]] const ModelResult& get_result() const { return result_; }

 private:
  void check_pair(const History& history, const ModelCommit& played, const ModelCommit& candidate) {
    ++result_.pair_count;
    const Transition transition = classify_transition(played, candidate, get_time(candidate) - get_time(played));
    if (!transition.is_playable()) return;
    const Duration missing = 1s * (candidate.source_index - played.source_index - 1);
    const Gap gap = transition.kind == Transition::Kind::kGap ? transition.gap : Gap{0s, 0s, 0s};
    if (missing >= gap.min_duration && gap.max_duration >= missing) return;
    add_defect(missing < 0s ? "repetition" : "false_report", history,
               fmt::format("segment {} as {}, then {} as {}, with a gap of {} to {} ms", played.source_index,
                           played.descriptor.segment, candidate.source_index, candidate.descriptor.segment,
                           gap.min_duration / 1ms, gap.max_duration.value_or(Duration::max()) / 1ms));
  }

  void add_defect(const std::string& kind, const History& history, const std::string& detail) {
    ModelResult::Defect& defect = result_.defects[kind];
    if (defect.count++ > 0) return;
    defect.first_history =
        fmt::format("loop of {} s, lag of {} ms, input from {}, {} commits heard, outages [{}, {}) and [{}, {}): {}",
                    history.loop_length, history.lag / 1ms, history.start_index, history.heard_count,
                    history.primary_outage.first_index, history.primary_outage.end_index,
                    history.standby_outage.first_index, history.standby_outage.end_index, detail);
  }

  ModelMutation mutation_;
  ModelResult result_;
};

constexpr std::array kLoopLengths{1, 2, 3, 5, 13, kNoLoop};
constexpr std::array<Duration, 9> kLags{0s, 700ms, -700ms, 1500ms, 3s, 4s, 11500ms, -3s, -11500ms};
constexpr std::array<Outage, 6> kOutages{{{}, {2, 3}, {8, 9}, {8, 10}, {8, 14}, {20, 23}}};

// Decodes `index` as a number with one digit for each parameter. Returns std::nullopt beyond the last history.
std::optional<History> decode_history(std::size_t index) {
  const auto take_digit = [&](std::size_t base) { return std::exchange(index, index / base) % base; };
  const auto select_value = [&](const auto& values) { return values.at(take_digit(values.size())); };
  const History history{select_value(kLoopLengths),
                        select_value(kLags),
                        static_cast<int>(take_digit(kSegmentCount)),
                        static_cast<int>(take_digit(kSegmentCount)) + 1,
                        select_value(kOutages),
                        select_value(kOutages),
                        take_digit(2) == 1};
  return index == 0 ? std::optional(history) : std::nullopt;
}

}  // namespace

ModelResult check_continuity_model(ModelMutation mutation, int stride) {
  ModelChecker checker(mutation);
  for (std::size_t index = 0; const std::optional<History> history = decode_history(index); index += stride)
    checker.check_history(*history);
  return checker.get_result();
}

}  // namespace braidcast
