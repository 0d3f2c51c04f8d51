#include "protocol/stream_certificate.h"

#include "protocol/wire.h"

namespace braidcast {

std::optional<CertifiedKey> StreamCertificate::find_replaced_key() const {
  Bytes list(extensions.bytes.begin(), extensions.bytes.begin() + extensions.size);
  list.push_back(static_cast<std::uint8_t>(ExtensionType::kEnd));
  WireReader reader(list);
  std::optional<CertifiedKey> key;
  reader.read_extensions([&](ExtensionType type, WireReader& value) {
    if (type != ExtensionType::kReplacedKey) return false;
    const PublicKey replaced_key = value.read_array<sizeof(PublicKey)>();
    bool is_first = false;
    value.read_flags(is_first);
    key = {replaced_key, is_first ? id : WireReader(replaced_key).read_u64()};
    return true;
  });
  return reader.is_complete() ? key : std::nullopt;
}

void StreamCertificate::set_replaced_key(const StreamCertificate& replaced) {
  id = replaced.id;
  extensions = {};
  WireWriter writer(extensions.bytes);
  writer.write_extension(ExtensionType::kReplacedKey, [&] {
    writer.write_bytes(replaced.public_key);
    writer.write_u8(pack_flags(!replaced.find_replaced_key()));
  });
  extensions.size = static_cast<std::uint8_t>(writer.get_written().size());
}

CertifiedKey StreamCertificate::get_key() const {
  return {public_key, find_replaced_key() ? WireReader(public_key).read_u64() : id};
}

bool StreamCertificate::replaces_certificate(const StreamCertificate& other) const {
  const std::optional<CertifiedKey> replaced = find_replaced_key();
  return replaced && replaced->public_key == other.public_key;
}

std::vector<PublicKey> StreamCertificate::list_keys(bool includes_replaced_key) const {
  std::vector<PublicKey> keys{public_key};
  if (const auto replaced = find_replaced_key(); replaced && includes_replaced_key)
    keys.push_back(replaced->public_key);
  return keys;
}

}  // namespace braidcast
