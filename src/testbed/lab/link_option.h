// The --emulate-link option of `publish`, `seed`, `watch` and `load`.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/host/node_decorator.h"

namespace braidcast {

// Converts to the runtime's DecoratorFactory.
using LinkFactory = std::function<std::unique_ptr<NodeDecorator>(NodeOutput&)>;

// `settings` holds the link keys of a scenario's seeder or viewer group, separated by commas, such as
// "loss_percent=2,rtt_ms=[20,300]". Each link that the result makes draws its own values. The result may be called from
// any thread. Throws UserError.
LinkFactory make_server_link_factory(const std::string& settings);
LinkFactory make_viewer_link_factory(const std::string& settings);

// Puts `outer`, which may be empty, between the socket and `inner`.
LinkFactory chain_decorators(LinkFactory outer, LinkFactory inner);

}  // namespace braidcast
