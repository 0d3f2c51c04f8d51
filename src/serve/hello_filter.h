#pragma once

#include <array>
#include <bit>

#include "common/endpoint.h"
#include "protocol/identifiers.h"

namespace braidcast {

// Recognizes the Hellos that a client repeated while an earlier one waited in the receive queue. One Welcome answers
// them all. It is a direct-mapped cache, so a collision costs only a second Welcome.
class HelloFilter {
 public:
  void record_welcome(TimePoint now, const Endpoint& client, StreamNumber stream) {
    entries_[compute_index(client)] = {client, stream, now};
  }

  [[nodiscard]] bool has_welcome_after(TimePoint time, const Endpoint& client, StreamNumber stream) const {
    const Entry& entry = entries_[compute_index(client)];
    return entry.client == client && entry.stream == stream && entry.welcome_time > time;
  }

 private:
  static constexpr int kIndexBitCount = 11;

  struct Entry {
    Endpoint client;
    StreamNumber stream = kDefaultStream;
    TimePoint welcome_time = kDistantPast;
  };

  // Fibonacci hashing, because absl::Hash differs between runs, and a simulation must not.
  static std::size_t compute_index(const Endpoint& client) {
    constexpr std::uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    const auto [high, low] = std::bit_cast<std::array<std::uint64_t, 2>>(client.address);
    return (std::rotr(high * kMultiplier + low, 32) + (std::uint64_t{client.port} << 32)) * kMultiplier >>
           (64 - kIndexBitCount);
  }

  std::vector<Entry> entries_ = std::vector<Entry>(1 << kIndexBitCount);
};

}  // namespace braidcast
