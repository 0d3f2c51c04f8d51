#pragma once

#include <map>

#include "protocol/messages.h"
#include "protocol/node.h"
#include "protocol/stream_verifier.h"
#include "protocol/survey_messages.h"

namespace braidcast {

struct PoolSurveyConfig {
  ViewerToken token;
  std::uint64_t nonce = 0;
  std::vector<Endpoint> bootstrap_seeders;
};

struct SurveyedSeeder {
  Endpoint endpoint;
  bool is_live = false;  // It answers. The remaining fields, except `upload_cap`, are from its last reply.
  DataRate upload_cap;
  DataRate available_rate;  // The lowest of all its Welcomes.
  ServerLoad load;
  SegmentNumber newest_segment = 0;
  bool is_lagging = false;  // It is several segments behind another seeder. `available_rate` is then 0.
  DataRate media_rate;
};

// Finds the seeders by following the member samples of their Welcomes and SurveyAnswers, until its shutdown. It opens
// no connection.
class PoolSurvey : public Node {
 public:
  PoolSurvey(const PoolSurveyConfig& config, NodeOutput& output);

  // In address order. A process that answers at several addresses is listed once, by preference under a member's.
  [[nodiscard]] std::vector<SurveyedSeeder> get_seeders() const;
  // Those that the token covers, by name, with the viewers of all seeders.
  [[nodiscard]] std::map<std::string, SurveyedStream> sum_streams() const;
  // The live seeders of which sum_streams lacks some streams or all.
  [[nodiscard]] int count_incomplete_lists() const;
  // The highest that a seeder which is not lagging reports for the current or the last stream; 0 if there was none.
  [[nodiscard]] DataRate compute_media_rate() const;
  // Whether a seeder has a segment of a stream that has not ended.
  [[nodiscard]] bool has_current_stream() const;
  [[nodiscard]] const std::optional<Refusal>& get_refusal() const { return refusal_; }

  void receive_datagram(TimePoint now, const Datagram& datagram) override;
  void process_timeouts(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override { return next_send_time_; }
  void begin_shutdown(TimePoint now) override;

 private:
  struct Entry {
    SurveyedSeeder seeder;  // By its Welcomes.
    bool is_member = false;
    ProcessId process_id = 0;
    ClockReading clock;  // Of its last Welcome.
    int unanswered_count = 0;
    std::optional<SurveyedSeeder> host;  // By its last SurveyAnswer, unless the survey is for one stream.
    std::optional<StreamNumber> next_stream = kDefaultStream;  // Unset once `streams` is complete.
    std::vector<SurveyedStream> streams;

    [[nodiscard]] bool is_live() const { return seeder.is_live || host; }
  };

  [[nodiscard]] SurveyedSeeder describe_seeder(const Entry& entry) const;
  [[nodiscard]] bool is_pool_survey() const { return handshake_key_.stream == kDefaultStream; }
  [[nodiscard]] bool is_lagging(const Entry& entry) const;
  void send_query(const Entry& entry);
  void receive_answer(Entry& entry, const SurveyAnswer& answer);
  Entry& add_entry(const Endpoint& endpoint);

  NodeOutput& output_;
  Hello hello_;
  MessageKey handshake_key_;
  MessageKey query_key_;
  StreamVerifier verifier_;
  std::map<Endpoint, Entry> entries_;
  std::multimap<TimePoint, Endpoint> hello_queue_;
  std::map<SegmentNumber, Commit> commits_;
  SegmentNumber expiring_segment_ = 0;  // The newest that is about to leave the window.
  std::optional<Refusal> refusal_;
  TimePoint next_send_time_ = kDistantPast;
};

}  // namespace braidcast
