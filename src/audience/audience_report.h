// The output of `audience-report`. docs/audience.md describes its fields.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "audience/log_reader.h"

namespace braidcast {

using AudienceJson = nlohmann::ordered_json;

// With `token_id`, the figures cover only that token, and "fan" explains its sessions.
AudienceJson make_audience_report(const SessionLogs& logs, std::optional<std::uint64_t> token_id = {});

// In fan_report.cpp. The other tokens' sessions show whether a skip was the fan's alone.
AudienceJson make_fan_report(const Sessions& sessions, std::uint64_t token_id);

// These are in audience_page.cpp.
std::string format_audience_summary(const AudienceJson& report);
std::string format_audience_page(const AudienceJson& report);
// As "2027-01-09 22:07:35 UTC".
std::string format_unix_time(std::int64_t unix_time_ms);

// The period of `periods`, which is a part of Sessions::periods, in which `incident` occurred, or null.
const SessionPeriod* find_period(std::span<const SessionPeriod> periods, const Incident& incident);

}  // namespace braidcast
