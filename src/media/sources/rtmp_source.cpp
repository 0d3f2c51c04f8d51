#include "media/sources/rtmp_source.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "media/sources/flv_remuxer.h"
#include "media/sources/network_source.h"

namespace braidcast {
namespace {

// libavformat blocks, and closes its listener after one connection. The threads that have none take turns to listen.
constexpr int kThreadCount = 8;
constexpr Duration kListenRetryInterval = 80ms;
constexpr std::chrono::seconds kListenTimeout = 5s;
constexpr Duration kIdleTimeout = 15s;  // Above the interval of a slide show.
constexpr Duration kMinHandshakeTimeout = 5s;
constexpr std::size_t kMaxQueuedMessageCount = 1024;

// libavformat accepts any application and stream key, but logs those that differ from its URL. It is therefore given
// a name that no URL can have. If a later version logs nothing, every encoder is refused.
constexpr std::string_view kPlaceholderName = "\x7F";
constexpr std::string_view kApplicationLogFormat = "App field don't match up: %s <-> %s\n";
constexpr std::string_view kStreamKeyLogFormat = "Unexpected stream %s, expecting %s\n";

struct PublishRequest {
  std::optional<std::string> application;
  std::optional<std::string> stream_key;
};

thread_local PublishRequest publish_request;

void read_log_message(void*, int, const char* format, va_list arguments) {
  if (format == kApplicationLogFormat) publish_request.application = va_arg(arguments, const char*);
  if (format == kStreamKeyLogFormat) publish_request.stream_key = va_arg(arguments, const char*);
}

// Digests are compared, so that the time reveals no prefix of the key.
Sha256Digest hash_path(const std::string& path) { return compute_sha256(Bytes(path.begin(), path.end())); }

// The threads cannot tell another program's listener from that of each other.
void check_address(const InputUrl& url, const ResolvedAddress& address) {
  const FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  if (!descriptor.is_open() ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      bind(descriptor.get(), address.get_pointer(), address.size) != 0) {
    throw UserError("cannot listen on input {}: {}", url.display_name, format_errno());
  }
}

class RtmpSource : public NetworkSource {
 public:
  RtmpSource(InputUrl url, SourceContext context) : NetworkSource(std::move(context)), url_(std::move(url)) {
    const ResolvedAddress address = url_.resolve_address();
    check_address(url_, address);
    listener_url_ = fmt::format("rtmp://{0}/{1}/{1}", address.format_address(), kPlaceholderName);
    ffmpeg_.av_log_set_callback(read_log_message);
    for (int index = 0; index < kThreadCount; ++index) {
      threads_.emplace_back([this, index](const std::stop_token& stop) {
        std::this_thread::sleep_for(kListenRetryInterval * index / kThreadCount);
        while (!stop.stop_requested()) serve_connection(stop);
      });
    }
  }
  ~RtmpSource() override {
    for (std::jthread& thread : threads_) thread.request_stop();
  }

 private:
  struct Notice {
    std::optional<Problem> problem;
    std::string text;
  };
  using Entry = std::variant<SenderMessage, Notice>;

  struct Interruption {
    std::stop_token stop;
    std::chrono::steady_clock::time_point deadline =
        std::chrono::steady_clock::now() + kListenTimeout + kMinHandshakeTimeout;

    static int is_due(void* opaque) {
      const auto& self = *static_cast<Interruption*>(opaque);
      return static_cast<int>(self.stop.stop_requested() || std::chrono::steady_clock::now() > self.deadline);
    }
  };

  void serve_connection(const std::stop_token& stop) {
    publish_request = {};
    Interruption interruption{stop};
    const AVIOInterruptCB callback{Interruption::is_due, &interruption};
    FfmpegOptions options(fmt::format("listen=1,timeout={},rw_timeout={}", kListenTimeout.count(), kIdleTimeout / 1us));
    AVIOContext* connection = nullptr;
    const int result =
        ffmpeg_.avio_open2(&connection, listener_url_.c_str(), AVIO_FLAG_READ, &callback, options.get_pointer());
    const absl::Cleanup cleanup = [&] { ffmpeg_.avio_close(connection); };
    if (result < 0 && !publish_request.application) {
      if (result != AVERROR(ETIMEDOUT)) std::this_thread::sleep_for(kListenRetryInterval);
      return;
    }
    const auto refuse_encoder = [&](Problem problem, std::string_view reason) {
      push_entry(stop, Notice{problem, fmt::format("input {} refused an encoder: {}", url_.display_name, reason)});
    };
    if (!is_authorized(publish_request))
      return refuse_encoder(Problem::kStreamId, "its application or stream key differs");
    if (result < 0) return refuse_encoder(Problem::kFormat, "it sent no media");
    interruption.deadline = std::chrono::steady_clock::time_point::max();
    const std::string sender = fmt::format("RTMP connection {}", ++connection_count_);
    try {
      remux_flv(*connection, [&](Bytes packets) {
        push_entry(stop, SenderMessage{.sender = sender, .bytes = std::move(packets), .is_numbered = true});
      });
      push_entry(stop, Notice{.text = sender + " closed"});
    } catch (const std::exception& error) {
      refuse_encoder(Problem::kFormat, error.what());
    }
  }

  [[nodiscard]] bool is_authorized(const PublishRequest& request) const {
    if (!request.application || !request.stream_key) return false;
    const char* separator = request.application->ends_with('/') ? "" : "/";
    return hash_path(*request.application + separator + *request.stream_key) == hash_path(url_.path);
  }

  void push_entry(const std::stop_token& stop, Entry entry) {
    std::unique_lock lock(mutex_);
    queue_condition_.wait(lock, stop, [&] { return queue_.size() < kMaxQueuedMessageCount; });
    queue_.push_back(std::move(entry));
    queue_condition_.notify_all();
  }

  std::optional<SenderMessage> receive_message(Duration timeout) override {
    std::unique_lock lock(mutex_);
    queue_condition_.wait_for(lock, timeout, [&] { return !queue_.empty(); });
    while (!queue_.empty()) {
      Entry entry = std::move(queue_.front());
      queue_.pop_front();
      queue_condition_.notify_all();
      if (auto* message = std::get_if<SenderMessage>(&entry)) {
        message->arrival_time = get_context().read_clock();
        return std::move(*message);
      }
      const Notice& notice = std::get<Notice>(entry);
      if (notice.problem) {
        report_problem(*notice.problem, notice.text);
      } else {
        get_context().log_warning(notice.text);
      }
    }
    return std::nullopt;
  }

  const FfmpegLibrary& ffmpeg_ = FfmpegLibrary::get_instance();
  InputUrl url_;
  std::string listener_url_;
  std::atomic<int> connection_count_ = 0;
  std::mutex mutex_;
  std::condition_variable_any queue_condition_;
  std::deque<Entry> queue_;
  std::vector<std::jthread> threads_;  // Last, so that they end before the members that they use.
};

}  // namespace

std::unique_ptr<Source> open_rtmp_source(const InputUrl& url, SourceContext context) {
  return std::make_unique<RtmpSource>(url, std::move(context));
}

}  // namespace braidcast
