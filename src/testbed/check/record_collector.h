#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "testbed/check/check_config.h"
#include "testbed/check/records.h"

namespace braidcast {

// What the recorders of one thread share, and where they leave their records. It must outlive them.
class RecordCollector {
 public:
  explicit RecordCollector(const CheckConfig& config) : RecordCollector(std::vector{config}) {}
  // Takes one configuration for each stream index.
  explicit RecordCollector(std::vector<CheckConfig> configs);

  [[nodiscard]] const CheckConfig& get_config(int stream_index) const { return configs_[stream_index]; }
  [[nodiscard]] std::optional<int> find_stream_index(StreamNumber stream) const;
  [[nodiscard]] RunRecords& get_records() { return records_; }

  // Returns the record of the plain bytes of `segment`. It decrypts and hashes only ciphertext that it has not seen
  // recently. The reference is valid until the next call.
  PlayedContentRecord& identify_content(int stream_index, const Segment& segment);

  // Adds to RunRecords::announced_media.
  void record_commit(const Commit& commit);

  // Ciphertext that cannot be decrypted gives one byte, which is no media of the source.
  [[nodiscard]] Bytes decrypt_media(int stream_index, const Segment& segment) const;

  // The upload cap in the latest Welcome from each seeder.
  [[nodiscard]] absl::flat_hash_map<Endpoint, DataRate>& get_advertised_caps() { return advertised_caps_; }

 private:
  struct KnownContent {
    Segment segment;
    std::size_t content_index = 0;
  };

  std::vector<CheckConfig> configs_;
  absl::flat_hash_map<StreamNumber, int> stream_indexes_;
  RunRecords records_;
  std::vector<std::deque<KnownContent>> recent_contents_;  // By stream index.
  absl::flat_hash_map<Endpoint, DataRate> advertised_caps_;
};

}  // namespace braidcast
