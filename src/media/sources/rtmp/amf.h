// Action Message Format 0, as far as the commands and the metadata of an encoder need it.
#pragma once

#include <map>
#include <variant>

#include "media/sources/rtmp/byte_reader.h"

namespace braidcast {

// std::monostate is null, and stands for each type that is not kept.
using AmfScalar = std::variant<std::monostate, double, std::string>;
using AmfObject = std::map<std::string, AmfScalar>;
using AmfValue = std::variant<AmfScalar, AmfObject>;

// Throws MalformedInputError. An ECMA array is read as an object.
AmfValue read_amf_value(ByteReader& reader);
Bytes encode_amf_values(const std::vector<AmfValue>& values);

// Returns the default of `Scalar` if `value` has another type.
template <typename Scalar>
Scalar get_amf_scalar(const AmfValue& value) {
  const auto* scalar = std::get_if<Scalar>(std::get_if<AmfScalar>(&value));
  return scalar != nullptr ? *scalar : Scalar{};
}

// Returns null unless `value` is an object with that property.
AmfScalar find_amf_property(const AmfValue& value, const std::string& name);

}  // namespace braidcast
