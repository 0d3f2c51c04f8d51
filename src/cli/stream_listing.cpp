#include "cli/stream_listing.h"

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "protocol/stream_names.h"

namespace braidcast {
namespace {

constexpr Duration kListTimeout = 10s;

}  // namespace

std::vector<StreamListEntry> fetch_stream_list(ViewerConfig viewer, NodeHostConfig host,
                                               const std::vector<std::string>& prefixes) {
  EventLoop loop;
  StreamListEvent result{.error = fmt::format("no seeder has answered within {} s", kListTimeout / 1s)};
  host.handle_event = [&](const Event& event) {
    const auto* list = std::get_if<StreamListEvent>(&event);
    if (list == nullptr) return;
    result = *list;
    loop.request_stop();
  };
  viewer.entropy = generate_secret();
  viewer.starts_idle = true;
  HostedNode<Viewer> lister(loop, std::move(host), viewer);
  lister.call_node([&](TimePoint now) { lister.get_node().request_stream_list(now); });
  Timer timer(loop, [&] { loop.request_stop(); });
  timer.set_deadline(read_clock() + kListTimeout);
  loop.run_until_stopped();
  if (!result.error.empty()) throw UserError("cannot list the streams: {}", result.error);
  filter_stream_list(result.streams, prefixes);
  return result.streams;
}

std::string format_stream_list(const std::vector<StreamListEntry>& streams) {
  nlohmann::ordered_json entries = nlohmann::ordered_json::array();
  for (const StreamListEntry& stream : streams)
    entries.push_back({{"name", stream.name}, {"live", stream.is_live}, {"stream_mbps", stream.media_rate.to_mbps()}});
  return nlohmann::ordered_json{{"streams", entries}}.dump(2) + '\n';
}

void filter_stream_list(std::vector<StreamListEntry>& streams, const std::vector<std::string>& prefixes) {
  std::erase_if(streams, [&](const StreamListEntry& stream) { return !has_any_stream_prefix(stream.name, prefixes); });
}

void check_stream_prefixes(const ViewerToken& token, const std::vector<std::string>& prefixes) {
  for (const std::string& prefix : prefixes) {
    const auto is_below_prefix = [&](const Scope& scope) { return has_stream_prefix(scope.prefix, prefix); };
    if (std::ranges::none_of(token.scopes, is_below_prefix)) select_stream(token, prefix);
  }
}

}  // namespace braidcast
