#pragma once

#include "protocol/node.h"

namespace braidcast {

// Sits between a driver and a node, for link emulation and recording. Forwards every call unless it is overridden.
class NodeDecorator : public Node, public NodeOutput {
 public:
  explicit NodeDecorator(NodeOutput& output) : output_(output) {}

  // `node` was constructed with this decorator as its output.
  virtual void attach_node(Node& node) { node_ = &node; }

  void receive_datagram(TimePoint now, const Datagram& datagram) override { node_->receive_datagram(now, datagram); }
  void process_timeouts(TimePoint now) override { node_->process_timeouts(now); }
  [[nodiscard]] TimePoint get_next_timeout() const override { return node_->get_next_timeout(); }
  void begin_shutdown(TimePoint now) override { node_->begin_shutdown(now); }

  void send_burst(const Burst& burst) override { output_.send_burst(burst); }
  void emit_event(Event event) override { output_.emit_event(std::move(event)); }

 private:
  NodeOutput& output_;
  Node* node_ = nullptr;
};

}  // namespace braidcast
