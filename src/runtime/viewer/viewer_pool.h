// Hosts many viewers, each with its own socket, on a few threads.
#pragma once

#include <memory>
#include <vector>

#include "runtime/host/node_host.h"
#include "viewer/viewer.h"

namespace braidcast {

struct ViewerPlan {
  TimePoint join_time = kDistantPast;  // On read_clock().
  TimePoint exit_time = kNever;        // When its orderly shutdown begins.
  ViewerConfig viewer;                 // The pool sets `entropy` and `signature_cache`.
  NodeHostConfig host;                 // Its callbacks run on thread `viewer_index % thread_count`.
};

class ViewerPool {
 public:
  // Starts the threads. A viewer is destroyed after its FinishedEvent; when all are, `on_finished` is called from one
  // of the threads. A viewer that cannot open its socket gets a FinishedEvent with the error.
  ViewerPool(std::vector<ViewerPlan> plans, int thread_count, Callback on_finished);
  // Stops the threads and destroys the remaining viewers without a shutdown.
  ~ViewerPool();

  // May be called from any thread. Afterwards no viewer joins.
  void begin_shutdown();
  // May be called from any thread. Each running viewer gets a TokenRenewalEvent. Later ones join with `token` once the
  // seeders have accepted it, and until then renew their own.
  void renew_token(const ViewerToken& token);

 private:
  class Worker;

  Callback on_finished_;
  std::atomic<std::size_t> remaining_count_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace braidcast
