#include "viewer/admission_controller.h"

#include <algorithm>

namespace braidcast {

void AdmissionController::add_ticket(const Ticket& ticket) {
  if (survey_time_ == kNever) survey_rtt_ = ticket.rtt;
}

bool AdmissionController::check_admission(TimePoint now) {
  if (is_backing_off(now) || senders_.get_contact().get_contact_time() == kDistantPast) return false;
  if (survey_time_ == kNever) {
    survey_time_ = now;
    probes_.send_survey(now);
  }
  const FetchState& state = senders_.get_state();
  if (state.paths.empty() && now < survey_time_ + survey_rtt_ * 5 / 4 + 30ms &&
      senders_.get_pool().has_unanswered_probe(survey_time_)) {
    return false;
  }
  shortage_time_ = std::min(shortage_time_, now);
  // A viewer that holds a whole segment is about to play it, and would skip the next ones without its grants.
  if (!is_pool_overloaded() || std::ranges::any_of(state.downloads, &Download::has_all_parts)) return true;
  if (now - shortage_time_ < 4 * survey_rtt_ + 1s) {
    return !state.paths.empty() || compute_available_rate(now) >= compute_demand(state);
  }
  // Grants that do not add up to a stream help nobody, so the viewer returns them and tries again later.
  if (!std::exchange(has_reported_overload_, true)) {
    output_.emit_event(LogEvent{LogEvent::Level::kWarning, "the seeders have no capacity for this viewer; retrying"});
  }
  while (!state.paths.empty()) senders_.remove_sender(now, *state.paths.back());
  retry_time_ = now + random_.draw_between(1s, 5s);
  survey_time_ = shortage_time_ = kNever;
  return false;
}

bool AdmissionController::is_pool_overloaded() const {
  const FetchState& state = senders_.get_state();
  const auto is_limited_by_grant = [&](const auto& path) {
    return !senders_.get_contact().is_silent(*path) && path->get_usable_rate() >= path->get_committed_rate() * 0.8;
  };
  return state.policy.grants && state.profile.has_samples() &&
         senders_.compute_capacity().granted_rate < state.profile.get_rate() * 0.95 &&
         std::ranges::all_of(state.paths, is_limited_by_grant);
}

DataRate AdmissionController::compute_available_rate(TimePoint now) const {
  DataRate total_rate;
  for (const Candidate& candidate : senders_.get_pool().get_candidates()) {
    if (candidate.ticket.is_valid(now)) total_rate += candidate.ticket.available_rate;
  }
  return total_rate;
}

}  // namespace braidcast
