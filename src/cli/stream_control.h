#pragma once

#include <future>

#include "runtime/http/http_message.h"
#include "runtime/loop/event_loop.h"
#include "viewer/viewer.h"

namespace braidcast {

// The resources /streams.json and /switch of `watch --http`.
class StreamControl {
 public:
  // Both are called on the loop's thread.
  struct Handlers {
    Callback request_stream_list;
    std::function<void(const std::string& name)> switch_stream;  // May throw UserError.
  };

  // It lists and selects only streams with one of `prefixes`.
  StreamControl(EventLoop& loop, std::vector<std::string> prefixes, Handlers handlers)
      : loop_(loop), prefixes_(std::move(prefixes)), handlers_(std::move(handlers)) {}

  // May be called from any thread. Returns std::nullopt for another path.
  std::optional<HttpResponse> handle_request(const HttpRequest& request);
  void handle_stream_list(StreamListEvent list);

 private:
  using Answer = std::shared_ptr<std::promise<HttpResponse>>;

  // Runs `task` on the loop's thread. The result waits for it to set the answer.
  HttpResponse defer_response(std::function<void(const Answer&)> task);
  HttpResponse switch_stream(const std::string& name);

  EventLoop& loop_;
  std::vector<std::string> prefixes_;
  Handlers handlers_;
  std::vector<std::weak_ptr<std::promise<HttpResponse>>> list_answers_;  // Each expires with its request.
};

}  // namespace braidcast
