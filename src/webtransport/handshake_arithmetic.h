// Gives GnuTLS faster public-key operations than Nettle's. journal/join-cost.md has the gain of each.
#pragma once

#include <gnutls/gnutls.h>

#include "webtransport/certificate.h"

namespace braidcast {

// Adds `certificate` to `credentials`, with a key for which OpenSSL signs.
void install_certificate(gnutls_certificate_credentials_t credentials, const Certificate& certificate);

}  // namespace braidcast
