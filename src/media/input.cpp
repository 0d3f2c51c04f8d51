#include "media/input.h"

#include <fmt/core.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "media/sources/paced_source.h"
#include "media/sources/rtmp_source.h"
#include "media/sources/srt_source.h"
#include "media/sources/udp_source.h"
#include "media/ts/filler_gate.h"
#include "media/ts/input_loss_detector.h"
#include "media/ts/segmenter.h"

namespace braidcast {
namespace {

constexpr Duration kMaxWait = 100ms;  // Bounds the reaction to set_reading and to destruction.
constexpr Duration kHoldReportInterval = 20ms;
constexpr Duration kStallWarningDelay = 3s;
constexpr const char* kFillerCause = "the encoder sends only null packets and tables";

std::unique_ptr<Source> open_network_source(const InputUrl& url, const SourceContext& context) {
  if (url.scheme == "srt") return open_srt_source(url, context);
  if (url.scheme == "rtmp") return open_rtmp_source(url, context);
  return std::make_unique<UdpSource>(url, context);
}

}  // namespace

// Connects a source to the segmenter, and reports what keeps media from arriving.
class Input::Reader {
 public:
  // The first `preroll_size` bytes of media only prepare the segmenter.
  Reader(std::unique_ptr<Source> source, SourceContext context, Duration segment_duration,
         std::uint64_t preroll_size = 0)
      : context_(std::move(context)),
        source_(std::move(source)),
        kind_(source_->get_kind()),
        loss_detector_(segment_duration),
        gate_(kind_ == InputKind::kPipe),
        segmenter_(
            kind_, [this](InputEvent event) { forward_event(std::move(event)); }, segment_duration),
        preroll_size_(preroll_size),
        is_reading_(kind_ == InputKind::kNetwork),
        thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

  void set_reading(bool is_reading) {
    if (is_reading || kind_ == InputKind::kFile) is_reading_ = is_reading;
  }
  void drain_backlog() { should_drain_backlog_ = true; }
  void read_unpaced(Duration total_duration) { unpaced_duration_ = total_duration; }
  [[nodiscard]] InputKind get_kind() const { return kind_; }
  [[nodiscard]] std::string get_problem() const {
    const std::scoped_lock lock(status_mutex_);
    return problem_;
  }
  [[nodiscard]] std::optional<SrtStatistics> get_srt_statistics() const {
    const std::scoped_lock lock(status_mutex_);
    return srt_statistics_;
  }

 private:
  void run_thread(const std::stop_token& stop) {
    try {
      wait_until_reading(stop);
      last_media_time_ = context_.read_clock();
      if (should_drain_backlog_) source_->drain_backlog();
      while (!stop.stop_requested() && read_source()) wait_until_reading(stop);
    } catch (const std::exception& error) {
      context_.handle_event(FinishedEvent{error.what()});
    }
  }

  void wait_until_reading(const std::stop_token& stop) {
    const bool is_paced = is_reading_ && preroll_size_ == 0 && total_duration_ >= unpaced_duration_.load();
    while (!is_reading_ && !stop.stop_requested()) std::this_thread::sleep_for(kMaxWait);
    if (!is_paced && kind_ == InputKind::kFile) source_->resume_pacing();
  }

  // Returns false at the end of the stream.
  bool read_source() {
    // While the source holds input back, a timeout can be overdue without being processed, so never wait for 0 ms.
    const Duration timeout = std::clamp<Duration>(segmenter_.get_next_timeout() - context_.read_clock(), 1ms, kMaxWait);
    SourceData data = source_->read_data(timeout);
    report_discarded_bytes(data);
    if (kind_ == InputKind::kNetwork) {
      for (PacketRun& run : data.runs) loss_detector_.add_run(std::move(run));
      data.runs = loss_detector_.take_runs(data.is_end ? kNever : data.horizon);
    }
    for (PacketRun& run : data.runs) forward_run(std::move(run));
    report_held_media(std::max(data.held_media_time, loss_detector_.get_last_media_time()));
    input_time_ = std::max(input_time_, std::min(data.horizon, loss_detector_.get_hold_time()));
    if (data.is_end) {
      segmenter_.append_packets(input_time_, gate_.flush_queue({}).packets);
      segmenter_.finish_stream(input_time_);
      return false;
    }
    segmenter_.process_timeouts(input_time_);
    if (input_time_ >= status_update_time_ + kMaxWait) update_status();
    return true;
  }

  void forward_run(PacketRun run) {
    if (run.transport) report_transport(*run.transport);
    run.ingest_time = input_time_ = std::max(input_time_, run.ingest_time);
    if (run.rtp_digest != 0) report_datagram(run);
    // Nothing takes over from a file, so it keeps all of its filler.
    const std::optional<PacketRun> passed =
        kind_ == InputKind::kFile ? std::move(run) : gate_.filter_run(std::move(run));
    if (!passed) return;
    if (gate_.is_open() && !std::exchange(stall_cause_, {}).empty()) {
      context_.log_info(fmt::format("input resumed after {:.1f} s", to_seconds(input_time_ - last_media_time_)));
    }
    if (gate_.is_open()) last_media_time_ = input_time_;
    segmenter_.append_packets(input_time_, passed->packets, passed->continuity, passed->sender_change);
  }

  // Within a gap the input counts as idle, so that a standby takes over.
  void report_held_media(TimePoint time) {
    if (segmenter_.is_in_gap() || time < std::max(last_media_time_, hold_report_time_) + kHoldReportInterval) return;
    hold_report_time_ = time;
    context_.handle_event(InputHold{time});
  }

  // Every publisher selects the same packets, and each segment but one after a timeout begins in one of them.
  void report_datagram(const PacketRun& run) const {
    bool starts_unit = false;
    visit_packets(run.packets, [&](TsPacket packet) { starts_unit |= packet.starts_unit(); });
    if (starts_unit) context_.handle_event(InputDatagram{run.ingest_time, run.rtp_digest});
  }

  void report_transport(const InputTransport& transport) {
    if (std::exchange(is_verified_, transport.is_verified) && !transport.is_verified) {
      context_.log_warning(
          "input is unverified: plain UDP has no sequence numbers, so some losses, duplicates and reorderings cannot "
          "be "
          "detected; use srt:// or rtp://");
    }
    context_.handle_event(transport);
  }

  // Returns whether nothing remains of `event`.
  bool remove_preroll(InputEvent& event) {
    if (auto* chunk = std::get_if<MediaChunk>(&event)) {
      const std::size_t size = std::min<std::uint64_t>(preroll_size_, chunk->media.size());
      chunk->media.erase(chunk->media.begin(), chunk->media.begin() + static_cast<std::ptrdiff_t>(size));
      preroll_size_ -= size;
      has_preroll_ |= size > 0;
      has_forwarded_media_ |= !chunk->media.empty();
      return !has_forwarded_media_;
    }
    auto* end = std::get_if<SegmentEnd>(&event);
    if (end == nullptr) return false;
    if (std::exchange(has_preroll_, false)) end->flags.starts_with_keyframe = end->flags.is_discontinuity = false;
    if (has_forwarded_media_ || !end->flags.is_end_of_stream) return !has_forwarded_media_;
    end->duration = {};
    context_.handle_event(MediaChunk{.ingest_time = input_time_});
    return false;
  }

  void forward_event(InputEvent event) {
    if (remove_preroll(event)) return;
    if (const auto* gap = std::get_if<InputBreak>(&event)) {
      if (gap->kind == InputBreak::Kind::kLoss) {
        gap_duration_ += gap->duration;
      } else if (gap->duration > 0s || gap->kind == InputBreak::Kind::kOverlap) {
        context_.log_warning(fmt::format(
            "input {} a gap: {:.2f} s of media are missing by estimate, and at most {:.2f} s",
            gap->duration > 0s ? "has" : "may have", to_seconds(gap->duration), to_seconds(gap->max_duration)));
      }
    }
    if (const auto* end = std::get_if<SegmentEnd>(&event)) {
      total_duration_ += end->duration;
      // For viewers, a gap lasts until the next keyframe.
      if (gap_duration_ > 0s && end->flags.starts_with_keyframe) {
        context_.log_warning(fmt::format("input has a gap: {:.2f} s of media are missing",
                                         to_seconds(std::exchange(gap_duration_, {}))));
      }
      if (gap_duration_ > 0s) gap_duration_ += end->duration;
    }
    context_.handle_event(std::move(event));
  }

  void report_discarded_bytes(const SourceData& data) {
    discarded_size_ += data.discarded_size;
    if (discarded_size_ > 0 && (data.is_end || discard_warning_limiter_.admit_warning(context_.read_clock()))) {
      context_.log_warning(fmt::format("discarded {} input bytes that form no whole MPEG-TS packet; resynchronizing",
                                       std::exchange(discarded_size_, 0)));
    }
  }

  void update_status() {
    status_update_time_ = input_time_;
    std::string problem = segmenter_.get_problem();
    if (const Duration silence = input_time_ - last_media_time_;
        silence >= kStallWarningDelay && kind_ != InputKind::kFile) {
      const std::string cause = find_stall_cause();
      problem = fmt::format("no input for {:.0f} s; {}", to_seconds(silence), cause);
      // A source logs its own problems.
      if (stall_cause_.empty() || (cause != stall_cause_ && cause == kFillerCause)) context_.log_warning(problem);
      stall_cause_ = cause;
    }
    const std::optional<SrtStatistics> statistics = source_->read_srt_statistics();
    const std::scoped_lock lock(status_mutex_);
    srt_statistics_ = statistics;
    problem_ = std::move(problem);
  }

  [[nodiscard]] std::string find_stall_cause() const {
    if (gate_.has_only_filler(input_time_)) return kFillerCause;
    const std::string problem = source_->get_problem();
    return problem.empty() ? "waiting for the encoder" : problem;
  }

  SourceContext context_;
  std::unique_ptr<Source> source_;
  InputKind kind_;
  InputLossDetector loss_detector_;
  FillerGate gate_;
  Segmenter segmenter_;
  TimePoint input_time_ = kDistantPast;  // All input up to this time has been processed.
  TimePoint last_media_time_{};
  TimePoint hold_report_time_ = kDistantPast;
  bool is_verified_ = true;
  std::string stall_cause_;         // Empty while media arrives.
  std::size_t discarded_size_ = 0;  // Not yet reported.
  Duration gap_duration_{};         // The same.
  WarningLimiter discard_warning_limiter_;
  TimePoint status_update_time_ = kDistantPast;
  mutable std::mutex status_mutex_;
  std::string problem_;
  std::optional<SrtStatistics> srt_statistics_;
  std::uint64_t preroll_size_;  // What remains of it.
  bool has_preroll_ = false;    // In the open segment.
  bool has_forwarded_media_ = false;
  Duration total_duration_{};  // Of the segments so far.
  std::atomic<Duration> unpaced_duration_{};
  std::atomic<bool> should_drain_backlog_ = false;
  std::atomic<bool> is_reading_;
  std::jthread thread_;
};

Input::Input(const std::string& location, std::function<TimePoint()> read_clock, InputEventHandler handle_event,
             Duration segment_duration)
    : segment_duration_(segment_duration) {
  const SourceContext context{std::move(read_clock), std::move(handle_event)};
  const std::optional<InputUrl> url = parse_input_url(location);
  if (!url) file_ = std::make_shared<FileSource>(location);
  reader_ = std::make_unique<Reader>(
      url ? open_network_source(*url, context) : std::make_unique<PacedSource>(*file_, context), context,
      segment_duration_);
}

Input::Input(const Input& original, std::uint64_t start_offset, std::function<TimePoint()> read_clock,
             InputEventHandler handle_event, const ExpectedMedia& expected)
    : segment_duration_(original.segment_duration_), file_(original.file_) {
  const SourceContext context{std::move(read_clock), std::move(handle_event)};
  FileSource file = *file_;
  const std::uint64_t preroll_size = start_offset - file.seek_before(start_offset, expected);
  reader_ = std::make_unique<Reader>(std::make_unique<PacedSource>(std::move(file), context), context,
                                     segment_duration_, preroll_size);
}

Input::~Input() = default;

void Input::set_reading(bool is_reading) { reader_->set_reading(is_reading); }

void Input::drain_backlog() { reader_->drain_backlog(); }

void Input::read_unpaced(Duration total_duration) { reader_->read_unpaced(total_duration); }

InputKind Input::get_kind() const { return reader_->get_kind(); }

std::uint64_t Input::get_file_size() const { return file_->get_size(); }

Sha256Digest Input::get_file_fingerprint() const { return file_->get_fingerprint(); }

bool Input::is_file_truncated() const { return file_ && file_->is_truncated(); }

std::optional<SrtStatistics> Input::get_srt_statistics() const { return reader_->get_srt_statistics(); }

std::string Input::get_problem() const { return reader_->get_problem(); }

}  // namespace braidcast
