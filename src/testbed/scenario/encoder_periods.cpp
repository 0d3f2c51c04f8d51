#include "testbed/scenario/encoder_periods.h"

#include <algorithm>
#include <cmath>

namespace braidcast {
namespace {

// In the order of EncoderAction.
constexpr std::array kActionNames{"loop", "still", "filler", "stall", "restart"};

bool changes_content(const EncoderPeriod& period) {
  return period.action != EncoderAction::kStall && period.action != EncoderAction::kRestart;
}

Duration read_whole_frames(TableReader& reader, std::string_view key, Duration minimum, Duration frame_duration) {
  double seconds = 0;
  reader.read_value(key, {to_seconds(minimum), kMaxScenarioDurationSeconds}, seconds);
  return frame_duration * std::llround(seconds / to_seconds(frame_duration));
}

Duration read_whole_seconds(TableReader& reader, std::string_view key, Duration minimum) {
  int seconds = 0;
  reader.read_value(key, {to_seconds(minimum), kMaxScenarioDurationSeconds}, seconds);
  return std::chrono::seconds{seconds};
}

EncoderPeriod read_period(TableReader& reader, Duration frame_duration) {
  EncoderPeriod period{static_cast<EncoderAction>(reader.read_choice("action", kActionNames))};
  if (changes_content(period)) {
    period.start_time = read_whole_seconds(reader, "at_s", 0s);
    period.duration = read_whole_seconds(reader, "duration_s", 1s);
  } else {
    period.start_time = read_whole_frames(reader, "at_s", 0s, frame_duration);
    period.duration = read_whole_frames(reader, "duration_s", frame_duration, frame_duration);
  }
  if (period.action == EncoderAction::kRestart) {
    period.duration = std::chrono::ceil<std::chrono::seconds>(period.get_end_time()) - period.start_time;
  }
  if (period.action == EncoderAction::kFiller) period.loop_duration = frame_duration;
  if (period.action == EncoderAction::kLoop) {
    period.loop_duration = read_whole_frames(reader, "period_s", frame_duration, frame_duration);
  }
  reader.reject_unknown_keys();
  reader.require_keys({"action", "at_s", "duration_s"});
  if (period.action == EncoderAction::kLoop) reader.require_keys({"period_s"});
  return period;
}

}  // namespace

std::vector<EncoderPeriod> read_encoder_periods(TableReader& reader, const StreamSettings& stream) {
  std::vector<EncoderPeriod> periods;
  for (TableReader& period_reader : reader.read_table_array("encoder")) {
    const EncoderPeriod period =
        read_period(period_reader, compute_frame_duration(SourceDuration{stream.segment_duration_ms}));
    if (stream.is_file && !changes_content(period))
      period_reader.reject_value("action", "live input for a stall or a restart");
    const auto conflicts_with_period = [&](const EncoderPeriod& other) {
      return changes_content(period) && changes_content(other) && period.start_time < other.get_end_time() &&
             other.start_time < period.get_end_time();
    };
    if (std::ranges::any_of(periods, conflicts_with_period)) {
      period_reader.reject_value("at_s", "a period that overlaps no other loop, still picture or filler");
    }
    periods.push_back(period);
  }
  std::ranges::stable_sort(periods, {}, &EncoderPeriod::start_time);
  return periods;
}

}  // namespace braidcast
