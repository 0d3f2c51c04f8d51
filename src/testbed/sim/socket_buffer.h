#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "protocol/node.h"

namespace braidcast {

// The receive buffer of one simulated socket.
class SocketBuffer {
 public:
  struct Entry {
    Datagram header;  // Its payload is valid only if it has an origin.
    absl::InlinedVector<std::uint8_t, 160> payload;
    PartPointer part;  // Keeps the origin alive. Of consecutive packets of one part, only the last has it.

    [[nodiscard]] Datagram get_datagram() const {
      return header.origin != nullptr ? header : Datagram{header.source, payload, nullptr, header.arrival_time};
    }
  };

  [[nodiscard]] int get_datagram_count() const { return static_cast<int>(entries_.size()); }

  void push_datagram(const Datagram& datagram) {
    Entry entry{datagram};
    if (datagram.origin == nullptr) {
      entry.payload.assign(datagram.payload.begin(), datagram.payload.end());
    } else if (!entries_.empty() && entries_.back().part.get() == datagram.origin) {
      entry.part = std::move(entries_.back().part);
    } else {
      entry.part = datagram.origin->shared_from_this();
    }
    entries_.push_back(std::move(entry));
  }

  // Requires a datagram.
  Entry pop_datagram() {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    return entry;
  }

 private:
  std::deque<Entry> entries_;
};

}  // namespace braidcast
