#include "media/sources/srt_source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <srt/srt.h>

#include <atomic>
#include <utility>

#include "common/error.h"
#include "media/descriptor_wait.h"
#include "media/sources/network_source.h"

namespace braidcast {
namespace {

// The active encoder, a standby, and crashed ones that have not yet timed out.
constexpr int kMaxConnectionCount = 8;
constexpr int kPeerIdleTimeoutMs = 3000;  // Three keep-alive intervals.
constexpr int kDefaultLatencyMs = 120;    // As in libsrt.
constexpr int kMaxLatencyMs = 10'000;
constexpr Duration kReconnectInterval = 250ms;
constexpr Duration kHandshakeTimeout = 1s;
constexpr std::size_t kMinPassphraseSize = 10;
constexpr std::size_t kMaxPassphraseSize = 79;

struct SrtSettings {
  bool is_listener = false;
  int latency_ms = kDefaultLatencyMs;
  std::string passphrase;
  std::string stream_id;
};

SrtSettings parse_settings(const InputUrl& url) {
  if (url.find_option("latency")) {
    throw UserError("input {} has the option latency, whose unit differs between tools; use latency_ms",
                    url.display_name);
  }
  url.check_option_names({"mode", "passphrase", "streamid", "latency_ms"});
  const bool is_wildcard = url.host == "0.0.0.0" || url.host == "::";
  const std::string mode = absl::AsciiStrToLower(url.find_option("mode").value_or(is_wildcard ? "listener" : "caller"));
  if (mode != "listener" && mode != "caller") {
    throw UserError("input {} has mode=\"{}\"; expected listener or caller", url.display_name, mode);
  }
  SrtSettings settings{.is_listener = mode == "listener",
                       .passphrase = url.find_option("passphrase").value_or(""),
                       .stream_id = url.find_option("streamid").value_or("")};
  const std::size_t size = settings.passphrase.size();
  if (url.find_option("passphrase") && (size < kMinPassphraseSize || size > kMaxPassphraseSize)) {
    throw UserError("input {} has a passphrase of {} characters; expected {} to {}", url.display_name, size,
                    kMinPassphraseSize, kMaxPassphraseSize);
  }
  const std::optional<std::string> latency = url.find_option("latency_ms");
  if (latency && (!absl::SimpleAtoi(*latency, &settings.latency_ms) || settings.latency_ms < 0 ||
                  settings.latency_ms > kMaxLatencyMs)) {
    throw UserError("input {} has latency_ms=\"{}\"; expected 0 to {}", url.display_name, *latency, kMaxLatencyMs);
  }
  return settings;
}

// Keeps libsrt running, and owns an epoll set with its sockets.
class SrtPoller {
 public:
  SrtPoller() {
    srt_startup();
    srt_setloglevel(LOG_CRIT);  // Lower levels write to standard error for every lost packet.
    id_ = srt_epoll_create();
    srt_epoll_set(id_, SRT_EPOLL_ENABLE_EMPTY);
  }
  SrtPoller(const SrtPoller&) = delete;
  SrtPoller& operator=(const SrtPoller&) = delete;
  ~SrtPoller() {
    for (const auto& [socket, peer] : peers_) srt_close(socket);
    srt_epoll_release(id_);
    srt_cleanup();
  }

  void add_socket(SRTSOCKET socket, std::string peer) {
    const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
    srt_epoll_add_usock(id_, socket, &events);
    peers_[socket] = std::move(peer);
  }
  void close_socket(SRTSOCKET socket) {
    srt_epoll_remove_usock(id_, socket);
    srt_close(socket);
    peers_.erase(socket);
  }

  // Takes ready sockets in turn, so that a busy one does not starve the others.
  std::optional<SRT_EPOLL_EVENT> wait_for_event(Duration timeout) {
    std::array<SRT_EPOLL_EVENT, kMaxConnectionCount + 1> events{};
    const int count = srt_epoll_uwait(id_, events.data(), events.size(), to_poll_timeout_ms(timeout));
    if (count <= 0) return std::nullopt;
    return events[poll_count_++ % std::min<std::size_t>(count, events.size())];
  }

  [[nodiscard]] const std::map<SRTSOCKET, std::string>& get_peers() const { return peers_; }

 private:
  int id_;
  std::size_t poll_count_ = 0;
  std::map<SRTSOCKET, std::string> peers_;
};

class SrtSource : public NetworkSource {
 public:
  SrtSource(const InputUrl& url, SourceContext context)
      : NetworkSource(std::move(context)),
        name_(url.display_name),
        settings_(parse_settings(url)),
        address_(url.resolve_address()) {
    if (!settings_.is_listener) {
      start_connection();
      return;
    }
    listener_ = create_socket();
    check_result(srt_listen_callback(listener_, &SrtSource::authorize_caller, this));
    if (srt_bind(listener_, address_.get_pointer(), static_cast<int>(address_.size)) == SRT_ERROR) {
      int error = 0;
      srt_getlasterror(&error);
      throw UserError("cannot listen on input {}: {}", name_, std::generic_category().message(error));
    }
    check_result(srt_listen(listener_, kMaxConnectionCount));
  }

 private:
  // Runs on a thread of libsrt, before it checks the passphrase.
  static int authorize_caller(void* opaque, SRTSOCKET, int, const sockaddr*, const char* stream_id) {
    auto& source = *static_cast<SrtSource*>(opaque);
    source.has_new_caller_ = true;
    return source.settings_.stream_id.empty() || source.settings_.stream_id == stream_id ? 0 : SRT_ERROR;
  }

  void check_result(int result) const {
    if (result == SRT_ERROR) throw UserError("cannot set up input {}: {}", name_, srt_getlasterror_str());
  }

  SRTSOCKET create_socket() {
    const SRTSOCKET socket = srt_create_socket();
    check_result(socket);
    poller_.add_socket(socket, address_.format_address());
    const auto set_number = [&](SRT_SOCKOPT option, int value) {
      check_result(srt_setsockflag(socket, option, &value, sizeof(value)));
    };
    const auto set_text = [&](SRT_SOCKOPT option, const std::string& text) {
      if (!text.empty()) check_result(srt_setsockflag(socket, option, text.data(), static_cast<int>(text.size())));
    };
    set_number(SRTO_RCVSYN, 0);
    set_number(SRTO_RCVLATENCY, settings_.latency_ms);
    set_number(SRTO_PEERIDLETIMEO, kPeerIdleTimeoutMs);
    // After version 1.5.1, libsrt refuses to bind [::] while this is unset.
    if (address_.storage.ss_family == AF_INET6) set_number(SRTO_IPV6ONLY, 0);
    set_text(SRTO_PASSPHRASE, settings_.passphrase);
    if (!settings_.is_listener) set_text(SRTO_STREAMID, settings_.stream_id);
    return socket;
  }

  void start_connection() {
    const SRTSOCKET socket = create_socket();
    if (srt_connect(socket, address_.get_pointer(), static_cast<int>(address_.size)) == SRT_ERROR)
      end_connection(socket);
  }

  void end_connection(SRTSOCKET socket) {
    const TimePoint now = get_context().read_clock();
    const int reason = srt_getrejectreason(socket);
    if (reason == SRT_REJ_UNKNOWN) {
      get_context().log_warning(fmt::format("the SRT connection with {} closed", poller_.get_peers().at(socket)));
    } else if (warning_limiter_.admit_warning(now)) {
      get_context().log_warning(
          fmt::format("cannot connect to input {}: {}; retrying", name_, srt_rejectreason_str(reason)));
    }
    poller_.close_socket(socket);
    reconnect_time_ = now + kReconnectInterval;
  }

  void accept_connection() {
    ResolvedAddress peer;
    int size = sizeof(peer.storage);
    const SRTSOCKET socket = srt_accept(listener_, peer.get_pointer(), &size);
    if (socket == SRT_INVALID_SOCK) return;
    has_new_caller_ = false;
    refusal_time_ = kNever;
    poller_.add_socket(socket, peer.format_address());
    if (poller_.get_peers().size() > kMaxConnectionCount + 1) end_connection(socket);
  }

  // libsrt does not tell a listener about the callers that it refuses.
  void report_refused_caller(TimePoint now) {
    if (has_new_caller_.exchange(false)) refusal_time_ = std::min(refusal_time_, now + kHandshakeTimeout);
    if (now < refusal_time_) return;
    refusal_time_ = kNever;
    if (warning_limiter_.admit_warning(now)) {
      get_context().log_warning(fmt::format("input {} refused a caller: its passphrase or streamid differs", name_));
    }
  }

  std::optional<SenderMessage> receive_message(Duration timeout) override {
    const TimePoint now = get_context().read_clock();
    report_refused_caller(now);
    if (poller_.get_peers().empty() && now >= reconnect_time_) start_connection();

    const std::optional<SRT_EPOLL_EVENT> event = poller_.wait_for_event(timeout);
    if (!event) return std::nullopt;
    if (event->fd == listener_) {
      accept_connection();
      return std::nullopt;
    }
    Bytes bytes(SRT_LIVE_MAX_PLSIZE);
    SRT_MSGCTRL control = srt_msgctrl_default;
    const int size =
        srt_recvmsg2(event->fd, reinterpret_cast<char*>(bytes.data()), static_cast<int>(bytes.size()), &control);
    if (size <= 0) {
      if ((event->events & SRT_EPOLL_ERR) != 0) end_connection(event->fd);
      return std::nullopt;
    }
    bytes.resize(size);
    return SenderMessage{
        poller_.get_peers().at(event->fd), std::move(bytes),
        get_context().read_clock() - Duration{std::max<std::int64_t>(srt_time_now() - control.srctime, 0)}};
  }

  std::string name_;
  SrtSettings settings_;
  ResolvedAddress address_;
  SRTSOCKET listener_ = SRT_INVALID_SOCK;
  TimePoint reconnect_time_ = kDistantPast;
  TimePoint refusal_time_ = kNever;
  std::atomic<bool> has_new_caller_ = false;
  WarningLimiter warning_limiter_;
  SrtPoller poller_;  // Last, so that the listener's callback ends before the members that it reads.
};

}  // namespace

std::unique_ptr<Source> open_srt_source(const InputUrl& url, SourceContext context) {
  return std::make_unique<SrtSource>(url, std::move(context));
}

}  // namespace braidcast
