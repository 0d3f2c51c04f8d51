#include "cli/stream_control.h"

#include "cli/stream_listing.h"
#include "common/error.h"
#include "protocol/stream_names.h"

namespace braidcast {
namespace {

constexpr Duration kAnswerTimeout = 3s;

}  // namespace

std::optional<HttpResponse> StreamControl::handle_request(const HttpRequest& request) {
  if (request.path == "/streams.json") {
    if (std::optional<HttpResponse> error = check_http_method(request, "GET")) return error;
    return defer_response([this](const Answer& answer) {
      std::erase_if(list_answers_, [](const auto& other) { return other.expired(); });
      list_answers_.push_back(answer);
      handlers_.request_stream_list();
    });
  }
  if (request.path != "/switch") return std::nullopt;
  if (std::optional<HttpResponse> error = check_http_method(request, "POST")) return error;
  if (!request.query.starts_with("stream=")) return make_http_error(400, "expected /switch?stream=NAME");
  return defer_response(
      [this, name = request.get_parameter("stream")](const Answer& answer) { answer->set_value(switch_stream(name)); });
}

void StreamControl::handle_stream_list(StreamListEvent list) {
  filter_stream_list(list.streams, prefixes_);
  const HttpResponse response = list.error.empty()
                                    ? make_http_response("application/json", format_stream_list(list.streams))
                                    : make_http_error(503, list.error);
  for (const auto& entry : std::exchange(list_answers_, {})) {
    if (const Answer answer = entry.lock()) answer->set_value(response);
  }
}

HttpResponse StreamControl::defer_response(std::function<void(const Answer&)> task) {
  const auto answer = std::make_shared<std::promise<HttpResponse>>();
  const std::shared_future<HttpResponse> response = answer->get_future();
  loop_.post_task([answer, task = std::move(task)] { task(answer); });
  return {
      .poll_response = [answer, response, deadline = read_clock() + kAnswerTimeout]() -> std::optional<HttpResponse> {
        if (response.wait_for(0s) == std::future_status::ready) return response.get();
        if (read_clock() < deadline) return std::nullopt;
        return make_http_error(503, "no seeder answers");
      }};
}

HttpResponse StreamControl::switch_stream(const std::string& name) {
  if (!name.empty() && !is_valid_stream_name(name))
    return make_http_error(400, "the parameter stream is no stream name; expected one such as league/match17");
  if (!has_any_stream_prefix(name, prefixes_)) return make_http_error(403, "--streams does not cover that stream");
  try {
    handlers_.switch_stream(name);
  } catch (const UserError& error) {
    return make_http_error(403, error.what());
  }
  return {204};
}

}  // namespace braidcast
