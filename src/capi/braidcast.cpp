#include <braidcast.h>

#include <csignal>
#include <deque>
#include <thread>

#include "capi/event_translator.h"
#include "common/error.h"
#include "protocol/stream_names.h"
#include "runtime/address/socket_address.h"
#include "runtime/address/stream_link.h"
#include "runtime/viewer/hosted_viewer.h"
#include "runtime/viewer/live_delay.h"

namespace braidcast {
namespace {

std::optional<std::string> copy_text(const char* text) {
  return text == nullptr ? std::nullopt : std::optional<std::string>(text);
}

// No exception may reach the C caller.
int call_without_exception(const auto& call) {
  try {
    call();
    return 0;
  } catch (const std::exception&) {
    return -1;
  }
}

// The seeders' names are not yet resolved.
ViewerConfig make_viewer_config(std::string_view link_text, const std::optional<std::string>& stream_name,
                                int live_delay_ms) {
  static_assert(BRAIDCAST_LIVE_DELAY_AUTO == kAutomaticLiveDelayMs);
  if (live_delay_ms != 0 && live_delay_ms != kAutomaticLiveDelayMs &&
      (live_delay_ms < kMinLiveDelayMs || live_delay_ms > kMaxLiveDelayMs)) {
    throw UserError("live_delay_ms is {}; expected 0, BRAIDCAST_LIVE_DELAY_AUTO or {} to {}", live_delay_ms,
                    kMinLiveDelayMs, kMaxLiveDelayMs);
  }
  const StreamLink link = parse_stream_link(link_text);
  if (link.seeders.empty()) throw UserError("link is a token without seeders; expected a braidcast:// link");
  ViewerConfig config{.token = link.token, .entropy = generate_secret(), .bootstrap_addresses = link.seeders};
  if (stream_name && !stream_name->empty()) validate_stream_name("stream_name", *stream_name);
  if (stream_name) config.token = select_stream(link.token, *stream_name);
  config.starts_idle = !stream_name;
  if (live_delay_ms != 0) set_live_delay(config, live_delay_ms);
  return config;
}

class EmbeddedViewer {
 public:
  EmbeddedViewer(const std::string& link, const std::optional<std::string>& stream_name, int live_delay_ms)
      : thread_([=, this] { run_viewer(link, stream_name, live_delay_ms); }) {}
  ~EmbeddedViewer() { stop_viewer(); }

  void stop_viewer() {
    stop_source_.request_stop();
    loop_.post_task([this] { viewer_->begin_shutdown(); });
  }

  void switch_stream(const char* stream_name) {
    post_request([this, name = copy_text(stream_name)](TimePoint now, Viewer& viewer) {
      pending_switches_.push_back(name);
      process_switches(now, viewer);
    });
  }

  void renew_token(const char* token) {
    post_request([this, text = copy_text(token).value_or("")](TimePoint now, Viewer& viewer) {
      try {
        const bool had_pending_renewal = viewer.has_pending_renewal();
        viewer.renew_token(now, parse_stream_link(text).token);
        if (had_pending_renewal) queue_.push_event(TokenRenewalEvent{"a later token has superseded this one"});
      } catch (const UserError& error) {
        queue_.push_event(TokenRenewalEvent{error.what()});
      }
    });
  }

  void request_stream_list() {
    post_request([](TimePoint now, Viewer& viewer) { viewer.request_stream_list(now); });
  }

  const BraidcastEvent& read_event(Duration timeout) {
    if (event_.type == BRAIDCAST_EVENT_ERROR) return event_;
    event_ = {.type = BRAIDCAST_EVENT_TIMEOUT, .message = ""};
    try {
      const std::optional<ApplicationEvent> event = queue_.pop_event(timeout);
      if (!event) return event_;
      if (const auto* result = std::get_if<SwitchResult>(&*event); result && result->changes_stream()) {
        content_secret_ = result->content_secret;
        ++read_switch_count_;
      }
      event_ = translator_.translate_event(*event, content_secret_);
      if (const auto* played = std::get_if<QueuedSegment>(&*event); played && event_.type == BRAIDCAST_EVENT_SKIPPED)
        report_dropped_segment(played->segment.commit.duration, event_.message);
    } catch (const std::exception& error) {
      event_ = translator_.translate_event(FinishedEvent{error.what()}, {});
      stop_viewer();
    }
    return event_;
  }

 private:
  void report_dropped_segment(Duration duration, std::string reason) {
    post_request([this, duration, reason = std::move(reason), count = read_switch_count_](TimePoint, Viewer& viewer) {
      if (count == switch_count_) viewer.report_dropped_segment(duration, reason);
    });
  }

  void post_request(std::function<void(TimePoint, Viewer&)> request) {
    loop_.post_task([this, request = std::move(request)] {
      viewer_->call_node([&](TimePoint now) { request(now, viewer_->get_node()); });
    });
  }

  // A switch to a stream outside the token waits for the result of a pending renewal, and later switches follow it.
  void process_switches(TimePoint now, Viewer& viewer) {
    for (; !pending_switches_.empty(); pending_switches_.pop_front()) {
      const std::optional<std::string>& name = pending_switches_.front();
      if (name && viewer.has_pending_renewal() && !viewer.get_token().credential.claims.covers_stream(*name)) return;
      try {
        if (!name) throw UserError("stream_name is NULL; expected a name, or an empty string for the default stream");
        const bool is_same_stream = !viewer.is_idle() && *name == viewer.get_token().stream_name;
        if (!is_same_stream) {
          viewer.switch_stream(now, *name);
          ++switch_count_;
        }
        queue_.push_switch_result({*name, viewer.get_token().content_secret, "", is_same_stream});
      } catch (const UserError& error) {
        queue_.push_switch_result({.error = error.what()});
      }
    }
  }

  void run_viewer(const std::string& link, const std::optional<std::string>& stream_name, int live_delay_ms) {
    // The application's handlers must run on its own threads.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);

    const auto handle_event = [this](const Event& event) {
      queue_.push_event(event);
      if (std::holds_alternative<TokenRenewalEvent>(event))
        post_request(std::bind_front(&EmbeddedViewer::process_switches, this));
      if (std::holds_alternative<FinishedEvent>(event)) loop_.request_stop();
    };
    try {
      ViewerConfig config = make_viewer_config(link, stream_name, live_delay_ms);
      content_secret_ = config.token.content_secret;
      {
        // A name lookup cannot be canceled, and a read must not wait for it.
        const std::stop_callback end_reads(stop_source_.get_token(), [this] { queue_.push_event(FinishedEvent{}); });
        config.bootstrap_seeders = resolve_endpoints("a seeder in the link", config.bootstrap_addresses);
      }
      viewer_.emplace(loop_, NodeHostConfig{.handle_event = handle_event}, config);
      loop_.run_until_stopped();
    } catch (const std::exception& error) {
      queue_.push_event(FinishedEvent{error.what()});
    }
    if (viewer_) viewer_->wait_for_lookup();
    viewer_.reset();
  }

  // The reading thread's.
  BraidcastEvent event_{};
  EventTranslator translator_;
  std::uint64_t read_switch_count_ = 0;

  std::uint64_t switch_count_ = 0;  // The viewer thread's.
  EventQueue queue_{
      [this](Duration duration) { viewer_->get_node().report_dropped_segment(duration, EventQueue::kStalledReason); }};
  std::stop_source stop_source_;
  Secret content_secret_{};  // Set before the first event is queued, and then the reading thread's.
  EventLoop loop_;
  std::optional<HostedViewer> viewer_;                       // The viewer thread's, and set while `loop_` runs.
  std::deque<std::optional<std::string>> pending_switches_;  // The viewer thread's.
  std::jthread thread_;
};

}  // namespace
}  // namespace braidcast

struct BraidcastViewer : braidcast::EmbeddedViewer {
  using EmbeddedViewer::EmbeddedViewer;
};

BraidcastViewer* braidcast_open_viewer(const char* link, int live_delay_ms) {
  return braidcast_open_stream(link, "", live_delay_ms);
}

BraidcastViewer* braidcast_open_stream(const char* link, const char* stream_name, int live_delay_ms) {
  try {
    return new BraidcastViewer(link == nullptr ? "" : link, braidcast::copy_text(stream_name), live_delay_ms);
  } catch (const std::exception&) {
    return nullptr;
  }
}

int braidcast_switch_stream(BraidcastViewer* viewer, const char* stream_name) {
  return braidcast::call_without_exception([=] { viewer->switch_stream(stream_name); });
}

int braidcast_renew_token(BraidcastViewer* viewer, const char* token) {
  return braidcast::call_without_exception([=] { viewer->renew_token(token); });
}

int braidcast_request_stream_list(BraidcastViewer* viewer) {
  return braidcast::call_without_exception([=] { viewer->request_stream_list(); });
}

const BraidcastEvent* braidcast_read_event(BraidcastViewer* viewer, int timeout_ms) {
  return &viewer->read_event(std::chrono::milliseconds{timeout_ms});
}

void braidcast_stop_viewer(BraidcastViewer* viewer) { viewer->stop_viewer(); }

void braidcast_close_viewer(BraidcastViewer* viewer) { delete viewer; }
