// Finds the rate of a publisher's uplink if that carries less than the upload cap, and paces the server to it.
//
// While its feeds are late, it measures the traffic as it is. If much of that is lost, it probes: it fills a rate above
// the delivered one with padding. The link is the bottleneck if all seeders lose packets, and a higher rate delivers no
// more. A standby probes while the active publisher measures, and so knows whether it could take over.
#pragma once

#include "publisher/delivery_meter.h"
#include "publisher/seeder_registry.h"
#include "serve/server.h"

namespace braidcast {

class UplinkMonitor {
 public:
  // The references must outlive the monitor. `server` sends through `meter`.
  UplinkMonitor(const MessageKey& control_key, DataRate upload_cap, DeliveryMeter& meter, Server& server,
                SeederRegistry& registry);

  // Call it when an own epoch begins or ends.
  void set_active(TimePoint now, bool is_active);
  // Call it periodically.
  void update_estimate(TimePoint now, DataRate stream_rate, bool has_late_feeds, bool is_stalled);
  // Requires an authentic `message`.
  void receive_message(TimePoint now, const Endpoint& source, const UplinkProbe& message);
  // Call it after the server has sent its due media.
  void send_padding(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return padding_time_; }

  // Whether a recent probe has shown that the uplink carries less than one copy of the stream.
  [[nodiscard]] bool is_insufficient(TimePoint now) const { return now < insufficiency_end_time_; }

 private:
  struct Measurement {
    std::optional<DataRate> probe_rate;
    std::vector<Endpoint> seeders;
    TimePoint end_time{};
    bool awaits_answers = false;
    bool has_deep_queue = false;
  };

  void begin_measurement(TimePoint now, std::optional<DataRate> probe_rate);
  void send_queries(TimePoint now, const Measurement& measurement);
  // Whether packets from `send_time` have yet to reach most seeders.
  [[nodiscard]] bool has_queued_packets(TimePoint send_time) const;
  void advance_measurement(TimePoint now, Measurement& measurement);
  void apply_probe(TimePoint now, DataRate probe_rate, const DeliverySample& sample);
  void record_congestion(TimePoint now);
  void drain_queue(TimePoint now, DataRate link_rate, Duration answer_delay);
  void set_link_rate(TimePoint now, std::optional<DataRate> rate);
  void set_send_rate(TimePoint now, std::optional<DataRate> rate);
  [[nodiscard]] DataRate compute_max_probe_rate() const;

  MessageKey control_key_;
  DataRate upload_cap_;
  DeliveryMeter& meter_;
  Server& server_;
  SeederRegistry& registry_;
  Bytes padding_;
  DataRate stream_rate_;
  std::optional<Measurement> measurement_;
  std::optional<DataRate> link_rate_;
  DataRate delivered_rate_;  // Of the latest measurement.
  DataRate stable_rate_;     // The link rate at `limit_start_time_`.
  TimePoint padding_time_ = kNever;
  std::size_t padding_count_ = 0;
  TimePoint next_probe_time_ = kDistantPast;
  std::optional<TimePoint> drain_end_time_;
  TimePoint insufficiency_end_time_ = kDistantPast;
  TimePoint congestion_start_time_ = kDistantPast;
  TimePoint congestion_time_ = kDistantPast;   // Of the latest probe that filled the link.
  TimePoint limit_start_time_ = kDistantPast;  // Of the latest series of similar link rates.
  TimePoint limit_time_ = kDistantPast;        // When it last set one.
  bool is_active_ = false;
};

}  // namespace braidcast
