#include "runtime/viewer/viewer_pool.h"

#include <deque>
#include <thread>

#include "common/error.h"
#include "runtime/address/host_resolver.h"

namespace braidcast {
namespace {

constexpr Duration kPollIntervalPerViewer = 8us;
constexpr Duration kMaxPollInterval = 8ms;

}  // namespace

class ViewerPool::Worker {
 public:
  Worker(ViewerPool& pool, Duration poll_interval) : pool_(pool), loop_(poll_interval) {}
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    loop_.request_stop();
    if (thread_.joinable()) thread_.join();
  }

  void add_viewer(ViewerPlan plan) { slots_.emplace_back(*this, std::move(plan)); }

  void start_thread() {
    thread_ = std::thread([this] {
      HostResolver resolver(loop_, make_resolver_config());
      loop_.run_until_stopped();
      slots_.clear();
    });
  }

  void begin_shutdown() {
    loop_.post_task([this] {
      for (Slot& slot : slots_) end_viewer(slot);
    });
  }

  void renew_token(const ViewerToken& token) {
    loop_.post_task([this, token] {
      next_token_ = token;
      for (Slot& slot : slots_) renew_slot_token(slot);
    });
  }

 private:
  struct Slot {
    Slot(Worker& worker, ViewerPlan viewer_plan)
        : plan(std::move(viewer_plan)),
          timer(worker.loop_, [this, &worker] { viewer ? worker.end_viewer(*this) : worker.start_viewer(*this); }) {
      timer.set_deadline(plan.join_time);
    }

    ViewerPlan plan;
    Timer timer;  // The join, and then the exit.
    std::unique_ptr<HostedNode<Viewer>> viewer;
    bool is_finished = false;
  };

  // One resolver serves all viewers of the thread.
  HostResolverConfig make_resolver_config() {
    if (slots_.empty()) return {};
    const auto is_isolated = [](const Slot& slot) {
      return slot.viewer && slot.viewer->get_node().is_isolated(read_clock());
    };
    const auto set_seeders = [this](const std::vector<Endpoint>& seeders) {
      for (Slot& slot : slots_) {
        slot.plan.viewer.bootstrap_seeders = seeders;
        if (slot.viewer) slot.viewer->get_node().set_bootstrap_seeders(seeders);
      }
    };
    return {slots_.front().plan.viewer.bootstrap_addresses,
            [this, is_isolated] { return std::ranges::any_of(slots_, is_isolated); }, set_seeders};
  }

  void start_viewer(Slot& slot) {
    slot.plan.viewer.entropy = generate_secret();
    slot.plan.viewer.signature_cache = &signature_cache_;
    const EventHandler handle_event = [this, &slot](const Event& event) {
      if (slot.plan.host.handle_event) slot.plan.host.handle_event(event);
      if (const auto* renewal = std::get_if<TokenRenewalEvent>(&event); renewal && renewal->error.empty())
        accepted_token_ = slot.viewer->get_node().get_token();
      if (std::holds_alternative<FinishedEvent>(event)) loop_.post_task([this, &slot] { remove_viewer(slot); });
    };
    NodeHostConfig host_config = slot.plan.host;
    host_config.handle_event = handle_event;
    try {
      ViewerToken& token = slot.plan.viewer.token;
      if (accepted_token_) token = select_stream(*accepted_token_, token.stream_name);
      slot.viewer = std::make_unique<HostedNode<Viewer>>(loop_, std::move(host_config), slot.plan.viewer);
      slot.timer.set_deadline(slot.plan.exit_time);
      if (next_token_ && next_token_->credential.secret != token.credential.secret) renew_slot_token(slot);
    } catch (const UserError& error) {
      handle_event(FinishedEvent{error.what()});
    }
  }

  void renew_slot_token(Slot& slot) {
    if (!slot.viewer) return;
    try {
      slot.viewer->call_node([&](TimePoint now) { slot.viewer->get_node().renew_token(now, next_token_.value()); });
    } catch (const UserError& error) {
      if (slot.plan.host.handle_event) slot.plan.host.handle_event(TokenRenewalEvent{error.what()});
    }
  }

  void end_viewer(Slot& slot) { slot.viewer ? slot.viewer->begin_shutdown() : remove_viewer(slot); }

  void remove_viewer(Slot& slot) {
    if (std::exchange(slot.is_finished, true)) return;
    slot.timer.set_deadline(kNever);
    slot.viewer.reset();
    if (--pool_.remaining_count_ == 0) pool_.on_finished_();
  }

  ViewerPool& pool_;
  EventLoop loop_;
  SignatureCache signature_cache_;
  std::optional<ViewerToken> next_token_;      // Of the latest renew_token.
  std::optional<ViewerToken> accepted_token_;  // The latest that the seeders have accepted from a viewer.
  std::deque<Slot> slots_;
  std::thread thread_;
};

ViewerPool::ViewerPool(std::vector<ViewerPlan> plans, int thread_count, Callback on_finished)
    : on_finished_(std::move(on_finished)), remaining_count_(plans.size()) {
  raise_descriptor_limit(plans.size());
  // A viewer's state leaves the cache between iterations, so a busy thread handles more of its packets in each.
  const Duration poll_interval = std::clamp<Duration>(kPollIntervalPerViewer * (std::ssize(plans) / thread_count),
                                                      kBusyPollInterval, kMaxPollInterval);
  for (int index = 0; index < thread_count; ++index) workers_.push_back(std::make_unique<Worker>(*this, poll_interval));
  for (std::size_t index = 0; index < plans.size(); ++index) {
    workers_[index % workers_.size()]->add_viewer(std::move(plans[index]));
  }
  for (const auto& worker : workers_) worker->start_thread();
  if (plans.empty()) on_finished_();
}

ViewerPool::~ViewerPool() = default;

void ViewerPool::renew_token(const ViewerToken& token) {
  for (const auto& worker : workers_) worker->renew_token(token);
}

void ViewerPool::begin_shutdown() {
  for (const auto& worker : workers_) worker->begin_shutdown();
}

}  // namespace braidcast
