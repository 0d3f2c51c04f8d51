#pragma once

#include "runtime/host/node_decorator.h"
#include "runtime/loop/clock.h"

namespace braidcast {

// Shows all that crosses a real node's boundary to a subclass, on the true clock.
class RecordedNode : public NodeDecorator {
 public:
  // `start_time` is what read_clock() returns at true time 0.
  RecordedNode(NodeOutput& output, TimePoint start_time)
      : NodeDecorator(output), start_time_(start_time), input_time_(read_true_time()) {}

  void receive_datagram(TimePoint now, const Datagram& datagram) override {
    record_received(input_time_ = now - start_time_, datagram);
    NodeDecorator::receive_datagram(now, datagram);
  }
  void process_timeouts(TimePoint now) override {
    input_time_ = now - start_time_;
    NodeDecorator::process_timeouts(now);
  }
  void begin_shutdown(TimePoint now) override {
    input_time_ = now - start_time_;
    NodeDecorator::begin_shutdown(now);
  }
  void send_burst(const Burst& burst) override {
    record_sent(input_time_, burst);
    NodeDecorator::send_burst(burst);
  }
  // An event gets a fresh reading, because a segment is late if the process was delayed before it handed it over.
  void emit_event(Event event) override {
    record_event(read_true_time(), event);
    NodeDecorator::emit_event(std::move(event));
  }

 protected:
  // For a call of the node that bypasses the Node interface. Returns its true time.
  Duration begin_input(TimePoint now) { return input_time_ = now - start_time_; }
  [[nodiscard]] Duration read_true_time() const { return read_clock() - start_time_; }

 private:
  virtual void record_received(Duration time, const Datagram& datagram) = 0;
  virtual void record_sent(Duration time, const Burst& burst) = 0;
  virtual void record_event(Duration time, const Event& event) = 0;

  TimePoint start_time_;
  Duration input_time_;
};

}  // namespace braidcast
