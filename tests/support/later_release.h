#pragma once

#include "protocol/extensions.h"

namespace braidcast {

// While it exists, the encoders and signers add extensions that this release does not know.
class LaterReleaseScope {
 public:
  explicit LaterReleaseScope(bool is_enabled = true) : was_enabled_(are_test_extensions_enabled.exchange(is_enabled)) {}
  LaterReleaseScope(const LaterReleaseScope&) = delete;
  LaterReleaseScope& operator=(const LaterReleaseScope&) = delete;
  ~LaterReleaseScope() { are_test_extensions_enabled = was_enabled_; }

 private:
  bool was_enabled_;
};

}  // namespace braidcast
