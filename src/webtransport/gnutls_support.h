#pragma once

#include <fmt/core.h>
#include <gnutls/gnutls.h>

#include <memory>
#include <stdexcept>

#include "common/bytes.h"

namespace braidcast {

inline void check_gnutls_status(int status) {
  if (status < 0) throw std::runtime_error(fmt::format("GnuTLS failed: {}", gnutls_strerror(status)));
}

// Calls a constructor of the form gnutls_X_init(&handle, arguments...).
template <typename Object, typename... Arguments>
std::shared_ptr<Object> make_gnutls_handle(int (*initialize)(Object**, Arguments...), void (*destroy)(Object*),
                                           std::type_identity_t<Arguments>... arguments) {
  Object* handle = nullptr;
  check_gnutls_status(initialize(&handle, arguments...));
  return {handle, destroy};
}

inline gnutls_datum_t make_datum(ByteView bytes) {
  return {const_cast<std::uint8_t*>(bytes.data()), static_cast<unsigned>(bytes.size())};
}

}  // namespace braidcast
