#pragma once

#include <stdexcept>

namespace braidcast {

// The peer has ended the connection, or has violated its protocol.
class StreamError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace braidcast
