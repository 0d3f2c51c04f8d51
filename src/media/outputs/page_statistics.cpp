#include "media/outputs/page_statistics.h"

#include <nlohmann/json.hpp>

namespace braidcast {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxRecordCount = 40;  // The width of the page's chart.

}  // namespace

void PageStatistics::update_statistics(ViewerStatistics statistics, const StreamStatus& status) {
  const std::lock_guard lock(mutex_);
  statistics_ = std::move(statistics);
  status_ = status;
  for (const SegmentProgress& progress : statistics_.segments) find_or_add_record(progress.segment).progress = progress;
}

void PageStatistics::record_outcome(SegmentNumber segment, const std::string& skip_reason,
                                    std::chrono::steady_clock::time_point paced_time) {
  const std::lock_guard lock(mutex_);
  SegmentRecord& record = find_or_add_record(segment);
  record.is_finished = true;
  record.skip_reason = skip_reason;
  if (skip_reason.empty()) play_time_ = std::max(std::chrono::steady_clock::now(), paced_time);
}

void PageStatistics::set_error(const std::string& error) {
  const std::lock_guard lock(mutex_);
  error_ = error;
}

bool PageStatistics::has_error() const {
  const std::lock_guard lock(mutex_);
  return !error_.empty();
}

Duration PageStatistics::get_segment_age() const {
  return std::chrono::round<Duration>(std::chrono::steady_clock::now() - play_time_.load());
}

std::string PageStatistics::format_json(const Program& program, const std::vector<DemoSeeder>& demo_seeders) const {
  const std::lock_guard lock(mutex_);
  Json root{{"state", format_stream_state(status_.state)},
            {"error", error_},
            {"suggested_live_delay_ms", status_.suggested_live_delay / 1ms},
            {"played_count", statistics_.played_count},
            {"skipped_count", statistics_.skipped_count},
            {"candidate_count", statistics_.candidate_count},
            {"received_packet_count", statistics_.received_packet_count},
            {"duplicate_packet_count", statistics_.duplicate_packet_count},
            {"corrupt_packet_count", statistics_.corrupt_packet_count},
            {"segment_age_ms", get_segment_age() / 1ms},
            {"playout_delay_ms", to_milliseconds(statistics_.playout_delay)}};
  for (const char* name : {"senders", "segments", "tracks", "demo_seeders"}) root[name] = Json::array();
  for (const SenderStatistics& sender : statistics_.senders) {
    root["senders"].push_back({{"address", format_endpoint(sender.endpoint)},
                               {"receive_rate_kbps", sender.receive_rate.to_kbps()},
                               {"usable_rate_kbps", sender.usable_rate.to_kbps()},
                               {"loss", sender.loss},
                               {"rtt_ms", to_milliseconds(sender.rtt)},
                               {"is_suspected", sender.is_suspected}});
  }
  for (const auto& [segment, record] : records_) {
    Json packet_counts = Json::object();
    for (const auto& [sender, count] : record.progress.received_packet_counts) {
      packet_counts[format_endpoint(sender)] = count;
    }
    const char* outcome = record.skip_reason.empty() ? "played" : "skipped";
    root["segments"].push_back({{"segment", segment},
                                {"state", record.is_finished ? outcome : "pending"},
                                {"skip_reason", record.skip_reason},
                                {"packet_count", record.progress.packet_count},
                                {"received_packet_counts", packet_counts}});
  }
  for (const ElementaryStream& stream : program.streams) {
    if (stream.kind == StreamKind::kOther) continue;
    root["tracks"].push_back({{"kind", stream.is_video() ? "video" : "audio"}, {"codec", stream.codec_name}});
  }
  for (const DemoSeeder& seeder : demo_seeders) {
    root["demo_seeders"].push_back({{"address", format_endpoint(seeder.endpoint)}, {"is_running", seeder.is_running}});
  }
  return root.dump();
}

PageStatistics::SegmentRecord& PageStatistics::find_or_add_record(SegmentNumber segment) {
  if (records_.size() >= kMaxRecordCount && !records_.contains(segment)) records_.erase(records_.begin());
  return records_[segment];
}

}  // namespace braidcast
