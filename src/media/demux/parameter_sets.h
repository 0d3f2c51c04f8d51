#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/bytes.h"

namespace braidcast {

// The parameter sets of an H.264 or HEVC stream, by their IDs. A slice names a picture parameter set (PPS), which names
// a sequence parameter set (SPS), which in HEVC names a video parameter set (VPS).
// All functions take NAL units that are not empty and have no start code.
class ParameterSets {
 public:
  static constexpr std::size_t kMaxUnitSize = 4096;  // Far above what encoders send.

  explicit ParameterSets(bool is_hevc) : is_hevc_(is_hevc) {}

  [[nodiscard]] bool is_parameter_set(ByteView unit) const { return classify_unit(unit).has_value(); }
  // Returns false if `unit` is no parameter set, or if its size or its ID is out of range.
  bool store_unit(ByteView unit);
  // If `unit` is an SPS that differs from the stored one with its ID, removes each PPS that names that ID.
  void remove_outdated_sets(ByteView unit);

  [[nodiscard]] bool has_sps_and_pps() const { return !sets_[kSequence].empty() && !sets_[kPicture].empty(); }
  // Returns the SPS that `slice` activates, or the latest if its PPS names none. It is empty without any.
  [[nodiscard]] ByteView find_sequence_set(ByteView slice) const;
  // Returns that SPS with its VPS and each PPS that names it, in decoding order.
  [[nodiscard]] std::vector<ByteView> list_active_sets(ByteView slice) const;

 private:
  enum Kind : std::uint8_t { kVideo, kSequence, kPicture, kKindCount };
  struct Entry {
    std::uint32_t id = 0;
    std::uint32_t parent_id = 0;  // Of the set of the preceding kind.
    Bytes unit;
  };

  [[nodiscard]] std::optional<Kind> classify_unit(ByteView unit) const;
  [[nodiscard]] Entry parse_entry(Kind kind, ByteView unit) const;
  // Falls back to the latest of `kind`, and then to nullptr.
  [[nodiscard]] const Entry* find_entry(Kind kind, std::uint32_t id) const;
  [[nodiscard]] const Entry* find_sequence_entry(ByteView slice) const;

  bool is_hevc_;
  std::array<std::map<std::uint32_t, Entry>, kKindCount> sets_;
  std::array<std::uint32_t, kKindCount> latest_ids_{};
};

}  // namespace braidcast
