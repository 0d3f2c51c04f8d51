#include "media/sources/rtmp/amf.h"

#include <bit>

namespace braidcast {
namespace {

// AMF 0 Specification, Section 2.1.
enum Marker : std::uint8_t {
  kNumber = 0,
  kBoolean = 1,
  kString = 2,
  kObject = 3,
  kNull = 5,
  kUndefined = 6,
  kReference = 7,
  kEcmaArray = 8,
  kObjectEnd = 9,
  kStrictArray = 10,
  kDate = 11,
  kLongString = 12,
};

constexpr int kMaxDepth = 16;
constexpr std::size_t kMaxPropertyCount = 1024;

AmfValue read_nested_value(ByteReader& reader, int depth);

AmfObject read_properties(ByteReader& reader, int depth) {
  AmfObject object;
  while (!reader.is_empty()) {
    std::string name = reader.read_text(reader.read_integer(2));
    if (name.empty() && !reader.is_empty() && reader.get_rest()[0] == kObjectEnd) {
      reader.read_bytes(1);
      break;
    }
    const AmfValue value = read_nested_value(reader, depth + 1);
    if (const auto* scalar = std::get_if<AmfScalar>(&value); scalar != nullptr && object.size() < kMaxPropertyCount)
      object[std::move(name)] = *scalar;
  }
  return object;
}

AmfValue read_nested_value(ByteReader& reader, int depth) {
  if (depth > kMaxDepth) throw MalformedInputError("an AMF value has over {} levels", kMaxDepth);
  switch (const std::uint32_t marker = reader.read_integer(1)) {
    case kNumber: {
      const std::uint64_t high_bits = reader.read_integer(4);
      return std::bit_cast<double>(high_bits << 32 | reader.read_integer(4));
    }
    case kString:
    case kLongString:
      return reader.read_text(reader.read_integer(marker == kString ? 2 : 4));
    case kEcmaArray:
      reader.read_bytes(4);  // The count, which is only a hint.
      [[fallthrough]];
    case kObject:
      return read_properties(reader, depth);
    case kStrictArray:
      for (std::uint32_t count = reader.read_integer(4); count > 0; --count) read_nested_value(reader, depth + 1);
      return {};
    case kBoolean:
      reader.read_bytes(1);
      return {};
    case kReference:
      reader.read_bytes(2);
      return {};
    case kDate:
      reader.read_bytes(10);
      return {};
    case kNull:
    case kUndefined:
      return {};
    default:
      throw MalformedInputError("an AMF value has the unknown type {}", marker);
  }
}

void append_text(Bytes& output, const std::string& text) {
  append_integer(output, 2, text.size());
  output.insert(output.end(), text.begin(), text.end());
}

void append_scalar(Bytes& output, const AmfScalar& scalar) {
  if (const auto* number = std::get_if<double>(&scalar)) {
    output.push_back(kNumber);
    append_integer(output, 8, std::bit_cast<std::uint64_t>(*number));
  } else if (const auto* text = std::get_if<std::string>(&scalar)) {
    output.push_back(kString);
    append_text(output, *text);
  } else {
    output.push_back(kNull);
  }
}

}  // namespace

AmfValue read_amf_value(ByteReader& reader) { return read_nested_value(reader, 0); }

Bytes encode_amf_values(const std::vector<AmfValue>& values) {
  Bytes output;
  for (const AmfValue& value : values) {
    if (const auto* scalar = std::get_if<AmfScalar>(&value)) {
      append_scalar(output, *scalar);
      continue;
    }
    output.push_back(kObject);
    for (const auto& [name, property] : std::get<AmfObject>(value)) {
      append_text(output, name);
      append_scalar(output, property);
    }
    append_text(output, "");
    output.push_back(kObjectEnd);
  }
  return output;
}

AmfScalar find_amf_property(const AmfValue& value, const std::string& name) {
  const auto* object = std::get_if<AmfObject>(&value);
  return object != nullptr && object->contains(name) ? object->at(name) : AmfScalar{};
}

}  // namespace braidcast
