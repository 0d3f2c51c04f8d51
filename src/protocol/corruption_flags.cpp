#include "protocol/corruption_flags.h"

#include "protocol/message_fields.h"

namespace braidcast {
namespace {

constexpr std::size_t kIpv6PrefixSize = 8;

std::size_t read_positive_count(WireReader& reader, int max_count) {
  const int count = reader.read_bounded(max_count);
  reader.require_condition(count > 0);
  return count;
}

}  // namespace

std::uint64_t compute_seeder_tag(const Endpoint& seeder) {
  ByteArray<kEndpointSize> bytes;
  WireWriter(bytes).write_endpoint(seeder);
  return compute_mac(MacKey{}, bytes);
}

std::uint32_t compute_reporter_tag(Endpoint viewer) {
  viewer.port = 0;
  if (!viewer.is_ipv4()) std::fill(viewer.address.begin() + kIpv6PrefixSize, viewer.address.end(), 0);
  return static_cast<std::uint32_t>(compute_seeder_tag(viewer));
}

void write_forwarded_reports(WireWriter& writer, const ForwardedReports& reports) {
  if (reports.empty()) return;
  writer.write_extension(ExtensionType::kForwardedReports, [&] {
    write_count(writer, "forwarded report count", reports.size(), kMaxForwardedReportCount);
    for (const ForwardedReport& report : reports) {
      writer.write_endpoint(report.seeder);
      writer.write_u32(report.reporter_tag);
      writer.write_u8(static_cast<std::uint8_t>(quantize_fraction(report.utilization, kUtilizationScale)));
    }
  });
}

bool read_forwarded_reports(ExtensionType type, WireReader& value, ForwardedReports& reports) {
  if (type != ExtensionType::kForwardedReports) return false;
  reports.resize(read_positive_count(value, kMaxForwardedReportCount));
  for (ForwardedReport& report : reports)
    report = {value.read_endpoint(), value.read_u32(), static_cast<float>(value.read_u8()) / kUtilizationScale};
  return true;
}

void write_corruption_flags(WireWriter& writer, const CorruptionFlags& corruption_flags) {
  if (corruption_flags.empty()) return;
  writer.write_extension(ExtensionType::kCorruptionFlags, [&] {
    write_count(writer, "corruption flag count", corruption_flags.size(), kMaxCorruptionFlagCount);
    for (const std::uint64_t seeder_tag : corruption_flags) writer.write_u64(seeder_tag);
  });
}

bool read_corruption_flags(ExtensionType type, WireReader& value, CorruptionFlags& corruption_flags) {
  if (type != ExtensionType::kCorruptionFlags) return false;
  corruption_flags.resize(read_positive_count(value, kMaxCorruptionFlagCount));
  for (std::uint64_t& seeder_tag : corruption_flags) seeder_tag = value.read_u64();
  return true;
}

ByteView encode_message(const CorruptionReport& report, const MessageKey& key, MessageBuffer& buffer) {
  WireWriter writer = begin_message(MessageType::kCorruptionReport, key.stream, buffer);
  writer.write_u64(report.connection_id);
  writer.write_u32(report.sequence);
  writer.write_endpoint(report.seeder);
  return finish_message(writer, key);
}

void read_message(WireReader& reader, CorruptionReport& report) {
  read_header(reader, MessageType::kCorruptionReport);
  report = {reader.read_u64(), reader.read_u32(), reader.read_endpoint()};
  reader.skip_extensions();
  reader.skip_mac();
}

}  // namespace braidcast
