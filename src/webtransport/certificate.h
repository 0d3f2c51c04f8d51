// Browsers accept a self-signed certificate by its hash if it uses ECDSA P-256 and is valid for at most 14 days. Each
// week's certificate is a function of the pool secret, so all seeders present the same one across restarts, and a
// static page can list the hashes of years ahead. See journal/browser-viewer.md.
#pragma once

#include "common/time.h"
#include "protocol/crypto.h"

namespace braidcast {

inline constexpr std::chrono::seconds kCertificatePeriod = std::chrono::days{7};

// Both in DER.
struct Certificate {
  Bytes certificate;
  Bytes private_key;
};

// Seeders present it from the Unix time `period_index` * kCertificatePeriod, for one period. It is also valid for the
// three days before and after that, for browsers whose clocks are wrong.
Certificate derive_certificate(const Secret& pool_secret, std::int64_t period_index);

}  // namespace braidcast
