#include "media/sources/srt_source.h"

#include <srt/srt.h>

#include <atomic>
#include <set>
#include <utility>

#include "common/error.h"
#include "media/descriptor_wait.h"
#include "media/sources/network_source.h"
#include "media/sources/srt_arrival_clock.h"
#include "media/sources/srt_settings.h"
#include "runtime/address/interface_addresses.h"
#include "runtime/loop/detached_task.h"

namespace braidcast {
namespace {

// The active encoder, a standby, and crashed ones that have not yet timed out.
constexpr int kMaxConnectionCount = 8;
constexpr int kPeerIdleTimeoutMs = 3000;  // Three keep-alive intervals, in addition to the latency.
// Holds the longest latency and 2 s of backlog at 100 Mbit/s, whatever latency_ms is, because the encoder can raise the
// latency. libsrt allocates a packet's memory only when it is needed.
constexpr int kReceiveBufferPacketCount = (kMaxSrtLatencyMs + 2000) * 10;
constexpr int kReceiveBufferPacketSize = 1472;  // SRTO_MSS without the IP and UDP headers.
constexpr std::uint32_t kSequenceNumberMask = 0x7FFF'FFFF;
// After a pause of the process, libsrt's threads need time to hand over a backlog.
constexpr Duration kMinWait = 50ms;
constexpr Duration kMinBacklogAge = 500ms;
constexpr Duration kAddressScanInterval = 1s;
constexpr Duration kReconnectInterval = 250ms;
constexpr Duration kHandshakeTimeout = 1s;
constexpr Duration kDrainMargin = 500ms;

// libsrt 1.5.1 answers from whichever address the routing table prefers, and a caller ignores an answer from another
// address than it called. A wildcard therefore stands for one listener on each address.
std::set<std::string> list_listener_hosts(const InputUrl& url, std::vector<InterfaceAddress> (*list_addresses)()) {
  if (!url.has_wildcard_host()) return {url.host};
  std::set<std::string> hosts;
  for (const InterfaceAddress& address : list_addresses()) {
    const std::string text = format_endpoint(address.endpoint);
    if (address.endpoint.is_ipv4()) {
      hosts.insert(text.substr(0, text.find(':')));
    } else if (url.host == "::" && !text.starts_with("[fe80:")) {  // A link-local address needs its interface.
      hosts.insert(text.substr(1, text.find(']') - 1));
    }
  }
  return hosts;
}

// Returns 0 for a socket that libsrt has removed.
int read_option(SRTSOCKET socket, SRT_SOCKOPT option) {
  int value = 0;
  int size = sizeof(value);
  srt_getsockflag(socket, option, &value, &size);
  return value;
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
  void ignore_events(SRTSOCKET socket) const { srt_epoll_remove_usock(id_, socket); }
  void close_socket(SRTSOCKET socket) {
    ignore_events(socket);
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
        url_(url),
        settings_(parse_srt_settings(url)),
        address_(url.resolve_address()) {
    if (settings_.is_listener) {
      // The first scan adds the IPv6 addresses.
      update_listeners(list_listener_hosts(url_, list_local_ipv4_addresses));
    } else {
      start_connection();
    }
  }

  std::optional<SrtStatistics> read_srt_statistics() override {
    statistics_.rtt.reset();
    for (const auto& [socket, connection] : connections_) {
      const std::optional<Duration> rtt = collect_statistics(socket);
      if (get_context().read_clock() - connection.activity_time < kPeerIdleTimeoutMs * 1ms)
        statistics_.rtt = std::max(statistics_.rtt, rtt);
    }
    return statistics_;
  }

 private:
  struct Connection {
    std::string sender;  // Unique, because a new connection can have the address of the previous one.
    std::optional<std::uint32_t> next_sequence_number;
    SrtArrivalClock arrival_clock;
    Duration latency{};
    TimePoint activity_time{};          // Of its start or its latest message.
    TimePoint drain_end_time = kNever;  // Set once it is broken.
  };

  // Runs on a thread of libsrt, before it checks the passphrase.
  static int authorize_caller(void* opaque, SRTSOCKET, int, const sockaddr*, const char* stream_id) {
    auto& source = *static_cast<SrtSource*>(opaque);
    const bool is_accepted = source.settings_.accepts_stream_id(stream_id);
    (is_accepted ? source.has_new_caller_ : source.has_refused_stream_id_) = true;
    return is_accepted ? 0 : SRT_ERROR;
  }

  void check_result(int result) const {
    if (result == SRT_ERROR) throw UserError("cannot set up input {}: {}", url_.display_name, srt_getlasterror_str());
  }

  SRTSOCKET create_socket(const ResolvedAddress& address) {
    const SRTSOCKET socket = srt_create_socket();
    check_result(socket);
    poller_.add_socket(socket, address.format_address());
    const auto set_number = [&](SRT_SOCKOPT option, int value) {
      check_result(srt_setsockflag(socket, option, &value, sizeof(value)));
    };
    const auto set_text = [&](SRT_SOCKOPT option, const std::string& text) {
      if (!text.empty()) check_result(srt_setsockflag(socket, option, text.data(), static_cast<int>(text.size())));
    };
    set_number(SRTO_RCVSYN, 0);
    set_number(SRTO_RCVLATENCY, settings_.latency_ms);
    // A connection must outlast any outage that its latency can repair, and the encoder can raise that. A caller cannot
    // assume the maximum, because it calls again only after this timeout.
    const int latency_ms =
        settings_.is_listener ? kMaxSrtLatencyMs : std::max(settings_.latency_ms, negotiated_latency_ms_);
    set_number(SRTO_PEERIDLETIMEO, kPeerIdleTimeoutMs + latency_ms);
    set_number(SRTO_FC, kReceiveBufferPacketCount);  // First, because it limits SRTO_RCVBUF.
    set_number(SRTO_RCVBUF, kReceiveBufferPacketCount * kReceiveBufferPacketSize);
    set_text(SRTO_PASSPHRASE, settings_.passphrase);
    if (!settings_.is_listener) set_text(SRTO_STREAMID, settings_.stream_id);
    return socket;
  }

  // Follows the addresses that come and go, such as a floating one.
  void update_listeners(std::set<std::string> hosts) {
    std::erase_if(listener_hosts_, [&](const auto& listener) {
      const bool is_gone = hosts.erase(listener.second) == 0;
      if (is_gone) poller_.close_socket(listener.first);
      return is_gone;
    });
    for (const std::string& host : hosts) start_listener(host);
  }

  void start_listener(const std::string& host) {
    const ResolvedAddress address = url_.resolve_host(host);
    const SRTSOCKET socket = create_socket(address);
    check_result(srt_listen_callback(socket, &SrtSource::authorize_caller, this));
    if (srt_bind(socket, address.get_pointer(), static_cast<int>(address.size)) == SRT_ERROR ||
        srt_listen(socket, kMaxConnectionCount) == SRT_ERROR) {
      int error = 0;
      srt_getlasterror(&error);
      poller_.close_socket(socket);
      // A new IPv6 address cannot be bound during duplicate address detection.
      if (error == EADDRNOTAVAIL && url_.has_wildcard_host()) return;
      throw UserError("cannot listen on input {}: {}", url_.display_name, std::generic_category().message(error));
    }
    listener_hosts_[socket] = host;
  }

  void update_sockets(TimePoint now) {
    if (now < update_time_ && !has_result(scanned_hosts_)) return;
    update_time_ = now + kAddressScanInterval;
    const bool should_connect = !settings_.is_listener && poller_.get_peers().empty();
    try {
      if (has_result(scanned_hosts_)) {
        update_listeners(scanned_hosts_.get());
      } else if (settings_.is_listener && !scanned_hosts_.valid()) {
        // The scan waits for the kernel's RTNL lock, which the removal of any network namespace can hold for seconds.
        scanned_hosts_ =
            start_detached_task([url = url_] { return list_listener_hosts(url, list_interface_addresses); });
      }
      if (should_connect) address_ = url_.resolve_address();
    } catch (const std::exception& error) {
      report_problem(Problem::kSocket, error.what());
    }
    if (should_connect) start_connection();
  }

  void start_connection() {
    const SRTSOCKET socket = create_socket(address_);
    if (srt_connect(socket, address_.get_pointer(), static_cast<int>(address_.size)) == SRT_ERROR)
      end_connection(socket);
  }

  // Adds the counts since the previous call, and returns the round trip.
  std::optional<Duration> collect_statistics(SRTSOCKET socket) {
    SRT_TRACEBSTATS counts{};
    if (srt_bstats(socket, &counts, 1) == SRT_ERROR) return std::nullopt;
    statistics_.received_count += counts.pktRecv;
    statistics_.lost_count += counts.pktRcvLoss;
    statistics_.retransmitted_count += counts.pktRcvRetrans;
    statistics_.dropped_count += counts.pktRcvDrop;
    return std::chrono::round<Duration>(counts.msRTT * 1ms);
  }

  void end_connection(SRTSOCKET socket) {
    const TimePoint now = get_context().read_clock();
    const int reason = srt_getrejectreason(socket);
    if (reason == SRT_REJ_UNKNOWN) {
      get_context().log_warning(fmt::format("the SRT connection with {} closed", poller_.get_peers().at(socket)));
    } else {
      report_problem(Problem::kSocket, fmt::format("cannot connect to input {}: {}; retrying", url_.display_name,
                                                   srt_rejectreason_str(reason)));
    }
    poller_.close_socket(socket);
    connections_.erase(socket);
    update_time_ = now + kReconnectInterval;
  }

  void accept_connection(SRTSOCKET listener) {
    ResolvedAddress peer;
    int size = sizeof(peer.storage);
    const SRTSOCKET socket = srt_accept(listener, peer.get_pointer(), &size);
    if (socket == SRT_INVALID_SOCK) return;
    has_new_caller_ = false;
    refusal_time_ = kNever;
    poller_.add_socket(socket, peer.format_address());
    const TimePoint now = connections_[socket].activity_time = get_context().read_clock();
    if (connections_.size() <= kMaxConnectionCount) return;
    const auto oldest =
        std::ranges::min_element(connections_, {}, [](const auto& entry) { return entry.second.activity_time; });
    end_connection(now - oldest->second.activity_time > kPeerIdleTimeoutMs * 1ms ? oldest->first : socket);
  }

  // libsrt keeps the messages of a broken connection readable as they become due, but signals only the error.
  void begin_drain(SRTSOCKET socket) {
    const int latency_ms = read_option(socket, SRTO_RCVLATENCY);
    negotiated_latency_ms_ = std::max(negotiated_latency_ms_, std::min(latency_ms, kMaxSrtLatencyMs));
    if (read_option(socket, SRTO_RCVDATA) == 0) return end_connection(socket);
    poller_.ignore_events(socket);
    connections_[socket].drain_end_time = get_context().read_clock() + latency_ms * 1ms + kDrainMargin;
  }

  std::optional<SenderMessage> drain_connections(TimePoint now) {
    for (auto next = connections_.begin(); next != connections_.end();) {
      const auto& [socket, connection] = *next++;
      if (connection.drain_end_time == kNever) continue;
      if (std::optional<SenderMessage> message = read_message(socket)) return message;
      if (now >= connection.drain_end_time || read_option(socket, SRTO_RCVDATA) == 0) end_connection(socket);
    }
    return std::nullopt;
  }

  // libsrt does not tell a listener about the callers that it refuses.
  void report_refused_caller(TimePoint now) {
    if (has_refused_stream_id_.exchange(false)) {
      report_problem(Problem::kStreamId,
                     fmt::format("input {} refused a caller: its streamid differs", url_.display_name));
    }
    if (has_new_caller_.exchange(false)) refusal_time_ = std::min(refusal_time_, now + kHandshakeTimeout);
    if (now < refusal_time_) return;
    refusal_time_ = kNever;
    report_problem(Problem::kPassphrase,
                   fmt::format("input {} refused a caller: its passphrase differs", url_.display_name));
  }

  std::optional<SenderMessage> receive_message(Duration timeout) override {
    const TimePoint now = get_context().read_clock();
    report_refused_caller(now);
    update_sockets(now);
    if (std::optional<SenderMessage> message = drain_connections(now)) return message;
    // The bound keeps a flood of connections from blocking the caller.
    for (int count = 0; count < 2 * kMaxConnectionCount; ++count) {
      const std::optional<SRT_EPOLL_EVENT> event = poller_.wait_for_event(std::max(timeout, kMinWait));
      if (!event) break;
      if (listener_hosts_.contains(event->fd)) {
        accept_connection(event->fd);
      } else if (std::optional<SenderMessage> message = read_message(event->fd)) {
        return message;
      } else if ((event->events & SRT_EPOLL_ERR) != 0) {
        begin_drain(event->fd);
      }
    }
    return std::nullopt;
  }

  std::optional<SenderMessage> read_message(SRTSOCKET socket) {
    Connection& connection = connections_[socket];
    const TimePoint start_time = get_context().read_clock();
    Bytes bytes(SRT_LIVE_MAX_PLSIZE);
    SRT_MSGCTRL control = srt_msgctrl_default;
    const int size =
        srt_recvmsg2(socket, reinterpret_cast<char*>(bytes.data()), static_cast<int>(bytes.size()), &control);
    if (size <= 0) {
      connection.arrival_clock.record_empty_read(start_time);
      return std::nullopt;
    }
    bytes.resize(size);
    connection.activity_time = get_context().read_clock();
    const Duration age = connection.arrival_clock.compute_age(
        connection.activity_time,
        {Duration{control.srctime}, Duration{srt_connection_time(socket)}, Duration{srt_time_now()}}, bytes);
    if (connection.sender.empty()) {
      connection.sender = fmt::format("{} (SRT connection {})", poller_.get_peers().at(socket), ++sender_count_);
      connection.latency = read_option(socket, SRTO_RCVLATENCY) * 1ms;
    }
    SenderMessage message{.sender = connection.sender,
                          .bytes = std::move(bytes),
                          .arrival_time = connection.activity_time - age,
                          .is_numbered = true,
                          .delay = connection.latency};
    const auto number = static_cast<std::uint32_t>(control.pktseq);
    if (std::exchange(connection.next_sequence_number, (number + 1) & kSequenceNumberMask).value_or(number) != number) {
      message.continuity = last_message_age_ >= kMinBacklogAge ? Continuity::kBroken : Continuity::kAfterLoss;
    }
    last_message_age_ = age;
    return message;
  }

  InputUrl url_;
  SrtSettings settings_;
  ResolvedAddress address_;  // A caller keeps the last one while the name does not resolve.
  std::map<SRTSOCKET, std::string> listener_hosts_;
  std::future<std::set<std::string>> scanned_hosts_;
  std::map<SRTSOCKET, Connection> connections_;
  SrtStatistics statistics_;
  int sender_count_ = 0;
  int negotiated_latency_ms_ = 0;  // The highest so far.
  Duration last_message_age_{};
  TimePoint update_time_ = kDistantPast;
  TimePoint refusal_time_ = kNever;
  std::atomic<bool> has_new_caller_ = false;
  std::atomic<bool> has_refused_stream_id_ = false;
  SrtPoller poller_;  // Last, so that the listener's callback ends before the members that it reads.
};

}  // namespace

std::unique_ptr<Source> open_srt_source(const InputUrl& url, SourceContext context) {
  return std::make_unique<SrtSource>(url, std::move(context));
}

}  // namespace braidcast
