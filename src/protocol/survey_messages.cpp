#include "protocol/survey_messages.h"

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

constexpr std::size_t kQueryPaddingSize = kMaxMessageSize / kAmplificationLimit;
constexpr std::size_t kMaxStreamsSize = 840;      // What the other fields and future extensions leave.
constexpr std::size_t kMaxStreamFieldsSize = 11;  // Beside the name's characters.
constexpr std::uint64_t kMaxViewerHundredths = UINT32_MAX;

}  // namespace

ByteView encode_message(const SurveyQuery& query, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kSurveyQuery, key.stream, buffer);
  writer.write_u64(query.nonce);
  write_client_claims(writer, query.claims);
  writer.write_u32(query.first_stream);
  writer.write_bytes(ByteArray<kQueryPaddingSize>{});
  return finish_message(writer, key);
}

template <>
std::optional<SurveyQuery> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kSurveyQuery);
  const SurveyQuery query{reader.read_u64(), read_client_claims(reader), reader.read_u32()};
  reader.require_condition(reader.read_array<kQueryPaddingSize>() == ByteArray<kQueryPaddingSize>{});
  reader.skip_extensions();
  reader.skip_mac();
  return reader.is_complete() ? std::optional(query) : std::nullopt;
}

ByteView encode_message(const SurveyAnswer& answer, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(ControlType::kSurveyAnswer, key.stream, buffer);
  writer.write_u64(answer.nonce);
  writer.write_u64(answer.process_id);
  writer.write_rate(answer.upload_cap);
  writer.write_rate(answer.available_rate);
  write_load(writer, answer.load);
  writer.write_u8(pack_flags(answer.load.is_draining));
  write_count(writer, "peer count", answer.peers.size(), SurveyAnswer::kMaxPeerCount);
  for (const Endpoint& peer : answer.peers) writer.write_endpoint(peer);
  writer.write_u32(answer.first_stream);
  writer.write_u32(answer.next_stream);
  write_count(writer, "stream count", answer.streams.size(), kMaxStreamCount + 1);
  for (const SurveyedStream& stream : answer.streams) {
    writer.write_stream_name(stream.name);
    writer.write_u8(pack_flags(stream.is_live));
    writer.write_rate(stream.media_rate);
    writer.write_varint(std::min(stream.viewer_hundredths, kMaxViewerHundredths));
  }
  return finish_message(writer, key);
}

void truncate_streams(SurveyAnswer& answer) {
  std::size_t size = 0;
  for (std::size_t index = 0; index < answer.streams.size(); ++index) {
    size += kMaxStreamFieldsSize + answer.streams[index].name.size();
    if (size <= kMaxStreamsSize) continue;
    answer.next_stream = compute_stream_number(answer.streams[index].name);
    answer.streams.resize(index);
  }
}

template <>
std::optional<SurveyAnswer> decode_control_message(ByteView payload) {
  WireReader reader(payload);
  read_header(reader, ControlType::kSurveyAnswer);
  SurveyAnswer answer{reader.read_u64(), reader.read_u64(), reader.read_rate(), reader.read_rate()};
  read_load(reader, answer.load);
  reader.read_flags(answer.load.is_draining);
  answer.peers.resize(reader.read_bounded(SurveyAnswer::kMaxPeerCount));
  for (Endpoint& peer : answer.peers) peer = reader.read_endpoint();
  answer.first_stream = reader.read_u32();
  answer.next_stream = reader.read_u32();
  answer.streams.resize(reader.read_bounded(kMaxStreamCount + 1));
  for (SurveyedStream& stream : answer.streams) {
    stream.name = reader.read_stream_name();
    reader.read_flags(stream.is_live);
    stream.media_rate = reader.read_rate();
    stream.viewer_hundredths = reader.read_varint(kMaxViewerHundredths);
  }
  reader.skip_extensions();
  reader.skip_mac();
  if (!reader.is_complete()) return std::nullopt;
  return answer;
}

}  // namespace braidcast
