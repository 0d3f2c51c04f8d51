#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "testbed/check/check_config.h"
#include "testbed/check/records.h"

namespace braidcast {

// What the recorders of one thread share, and where they leave their records. It must outlive them.
class RecordCollector {
 public:
  explicit RecordCollector(CheckConfig config) : config_(std::move(config)) {}

  [[nodiscard]] const CheckConfig& get_config() const { return config_; }
  [[nodiscard]] RunRecords& get_records() { return records_; }

  // Returns the record of the plain bytes of `segment`. It decrypts and hashes only ciphertext that it has not seen
  // recently. The reference is valid until the next call.
  PlayedContentRecord& identify_content(const Segment& segment);

  // Adds to RunRecords::announced_media.
  void record_commit(const Commit& commit);

  // Ciphertext that cannot be decrypted gives one byte, which is no media of the source.
  [[nodiscard]] Bytes decrypt_media(const Segment& segment) const;

  // The upload cap in the latest Welcome from each seeder.
  [[nodiscard]] absl::flat_hash_map<Endpoint, DataRate>& get_advertised_caps() { return advertised_caps_; }

 private:
  struct KnownContent {
    Segment segment;
    std::size_t content_index = 0;
  };

  [[nodiscard]] std::optional<MediaRange> locate_content(const Commit& commit, ByteView media) const;

  CheckConfig config_;
  RunRecords records_;
  std::deque<KnownContent> recent_contents_;
  absl::flat_hash_map<Endpoint, DataRate> advertised_caps_;
};

}  // namespace braidcast
