#include "viewer/stream_query.h"

#include <algorithm>
#include <functional>

namespace braidcast {
namespace {

constexpr Duration kRetryDelayStep = 150ms;

}  // namespace

void StreamQuery::receive_datagram(TimePoint now, const Datagram& datagram) {
  if (is_finished_) return;
  if (const auto refusal = decode_message<Refusal>(datagram.payload)) {
    if (handshaker_.is_own_refusal(now, datagram.source, *refusal))
      refusals_.add_refusal(now, datagram.source, *refusal);
    return;
  }
  std::optional<StreamList> list = decode_message<StreamList>(datagram.payload);
  if (!list || list->cursor != cursor_ || !handshaker_.is_authentic(datagram.payload) ||
      !handshaker_.find_hello_time(now, datagram.source, list->nonce))
    return;
  if (!is_valid_page(*list)) return;
  result_.streams.insert(result_.streams.end(), list->streams.begin(), list->streams.end());
  is_finished_ = !list->has_more;
  if (is_finished_) {
    next_timeout_ = now;
    return;
  }
  cursor_ = result_.streams.back().name;
  result_.streams.pop_back();
  send_query(now, datagram.source);
}

bool StreamQuery::is_valid_page(const StreamList& list) const {
  const std::vector<StreamListEntry>& streams = list.streams;
  const auto is_expected = [&](const StreamListEntry& stream) {
    return stream.name >= cursor_ && claims_.covers_stream(stream.name);
  };
  if (!std::ranges::all_of(streams, is_expected) ||
      std::ranges::adjacent_find(streams, std::greater_equal{}, &StreamListEntry::name) != streams.end())
    return false;
  // A seeder must not be able to keep the query running. Streams may be replaced between pages, hence the factor.
  return !list.has_more || (streams.size() >= 2 && std::ssize(result_.streams) <= 2 * std::ptrdiff_t{kMaxStreamCount});
}

void StreamQuery::process_timeouts(TimePoint now, std::span<const Endpoint> seeders) {
  if (is_finished_ || now < next_timeout_) return;
  if (const auto error = refusals_.find_final_refusal(now, kDistantPast, seeders.size())) {
    result_ = {.error = *error};
    is_finished_ = true;
    return;
  }
  // Each attempt asks one seeder more, in case a whole site has failed.
  const int first_index = attempt_count_ * (attempt_count_ + 1) / 2;
  attempt_count_ = attempt_count_ % static_cast<int>(kMaxRetryDelay / kRetryDelayStep) + 1;
  for (int index = 0; index < std::min<std::ptrdiff_t>(attempt_count_, std::ssize(seeders)); ++index)
    send_query(now, seeders[(first_index + index) % seeders.size()]);
  next_timeout_ = now + attempt_count_ * kRetryDelayStep;
}

}  // namespace braidcast
