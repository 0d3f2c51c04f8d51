// What a viewer tells a seeder of its session, for the session log. See journal/session-log.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace braidcast {

enum class SessionTransport : std::uint8_t { kUdp, kWebTransport, kWebSocket };
inline constexpr std::array<std::string_view, 3> kSessionTransportNames{"udp", "webtransport", "websocket"};

// Why the connection that carried a session's reports has ended. The session may continue on other seeders.
enum class ConnectionEnd : std::uint8_t { kNone, kTimeout, kShed, kExpiredToken, kRevokedToken, kViewerLimit };
inline constexpr std::array<std::string_view, 6> kConnectionEndNames{"",        "timeout", "shed",
                                                                     "expired", "revoked", "viewer_limit"};
constexpr bool is_denial(ConnectionEnd end) { return end >= ConnectionEnd::kExpiredToken; }

inline constexpr std::uint32_t kPartsPerMillion = 1'000'000;

// A session is one viewer's time on one stream. Each report restates the totals of the whole session, so a reader that
// keeps the newest counts nothing twice, whichever seeders got the reports.
struct QualityReport {
  std::uint64_t session_id = 0;  // Random.
  SessionTransport transport = SessionTransport::kUdp;
  bool is_final = false;
  std::uint8_t last_skip_reason = 0;            // See reported_skip_reason.h.
  ConnectionEnd denial = ConnectionEnd::kNone;  // In a final report, the one that has ended the viewer.

  std::uint32_t period = 0;  // Counts the changes of the token or the transport.
  std::uint32_t age_ms = 0;
  std::uint32_t wait_ms = 0;     // For the stream to begin.
  std::uint32_t startup_ms = 0;  // From the end of that wait to the first played segment.
  std::uint32_t played_segments = 0;
  std::uint32_t played_ms = 0;
  std::uint32_t skipped_segments = 0;
  std::uint32_t skipped_ms = 0;
  std::uint32_t stalls = 0;
  std::uint32_t stall_ms = 0;
  std::uint32_t loss_ppm = 0;  // This and the next are of the present senders.
  std::uint32_t rtt_ms = 0;
  std::uint32_t mean_loss_ppm = 0;  // This and the next are of the period.
  std::uint32_t mean_rtt_ms = 0;

  bool operator==(const QualityReport&) const = default;
};

struct QualityField {
  std::string_view name;  // In the session log.
  std::uint32_t QualityReport::*member;
};

// In the order of the wire format.
inline constexpr std::array<QualityField, 14> kQualityFields{{
    {"period", &QualityReport::period},
    {"age_ms", &QualityReport::age_ms},
    {"wait_ms", &QualityReport::wait_ms},
    {"startup_ms", &QualityReport::startup_ms},
    {"played_segments", &QualityReport::played_segments},
    {"played_ms", &QualityReport::played_ms},
    {"skipped_segments", &QualityReport::skipped_segments},
    {"skipped_ms", &QualityReport::skipped_ms},
    {"stalls", &QualityReport::stalls},
    {"stall_ms", &QualityReport::stall_ms},
    {"loss_ppm", &QualityReport::loss_ppm},
    {"rtt_ms", &QualityReport::rtt_ms},
    {"mean_loss_ppm", &QualityReport::mean_loss_ppm},
    {"mean_rtt_ms", &QualityReport::mean_rtt_ms},
}};

}  // namespace braidcast
