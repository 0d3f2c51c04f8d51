// What `braidcast status` asks a seeder about the whole pool, also while that carries no stream. Both messages are
// authenticated with derive_access_key of an operator's credential.
#pragma once

#include "protocol/control_messages.h"
#include "protocol/stream_list_entry.h"

namespace braidcast {

// Padded, so that its answer amplifies no traffic.
struct SurveyQuery {
  std::uint64_t nonce = 0;
  Claims claims;
  StreamNumber first_stream = kDefaultStream;  // The answer lists the streams from this number on.

  bool operator==(const SurveyQuery&) const = default;
};

struct SurveyedStream : StreamListEntry {
  // In hundredths, because a viewer reports each segment to any one of its senders.
  std::uint64_t viewer_hundredths = 0;

  bool operator==(const SurveyedStream&) const = default;
};

struct SurveyAnswer {
  static constexpr std::uint8_t kMaxPeerCount = 12;

  std::uint64_t nonce = 0;
  ProcessId process_id = 0;
  DataRate upload_cap;
  DataRate available_rate;
  ServerLoad load;  // Only `utilization` and `is_draining`.
  std::vector<Endpoint> peers;
  StreamNumber first_stream = kDefaultStream;
  StreamNumber next_stream = kDefaultStream;  // The first that did not fit, if any.
  std::vector<SurveyedStream> streams;
};

ByteView encode_message(const SurveyQuery& query, const MessageKey& key, MessageBuffer& buffer);
ByteView encode_message(const SurveyAnswer& answer, const MessageKey& key, MessageBuffer& buffer);
// Removes the last streams of `answer`, which ascend by number, until it fits one datagram. Sets `next_stream`.
void truncate_streams(SurveyAnswer& answer);
template <>
std::optional<SurveyQuery> decode_control_message(ByteView payload);
template <>
std::optional<SurveyAnswer> decode_control_message(ByteView payload);

}  // namespace braidcast
