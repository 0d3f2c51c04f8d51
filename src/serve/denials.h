#pragma once

#include <memory>

#include "protocol/token_messages.h"
#include "serve/token_id_set.h"

namespace braidcast {

using ViewerKey = std::pair<std::uint64_t, std::uint32_t>;  // Claims::token_id and Claims::viewer_id.
using ViewerKeySet = absl::flat_hash_set<ViewerKey>;

// The viewers with an authentic token that a seeder does not serve. A set is null if it is empty.
struct Denials {
  std::shared_ptr<const TokenIdSet> revoked_token_ids;
  std::size_t revocation_count = 0;  // That set grows in place, so only this shows a change.
  std::shared_ptr<const ViewerKeySet> excess_viewers;

  [[nodiscard]] std::optional<Refusal::Reason> find_reason(const Claims& claims, std::string_view stream_name) const {
    if (claims.role != Claims::Role::kViewer) return std::nullopt;
    if (revoked_token_ids && revoked_token_ids->has_token(claims, stream_name)) return Refusal::Reason::kRevokedToken;
    return find_limit_reason(claims);
  }
  // The same for a query that names no stream. `stream_names` are those that the seeder carries.
  [[nodiscard]] std::optional<Refusal::Reason> find_host_reason(const Claims& claims,
                                                                std::span<const std::string_view> stream_names) const {
    if (revoked_token_ids && revoked_token_ids->has_whole_token(claims, stream_names))
      return Refusal::Reason::kRevokedToken;
    return find_limit_reason(claims);
  }
  // Whether a list or a survey shows this stream to the holder of an authentic, unexpired token.
  [[nodiscard]] bool permits_stream(const Claims& claims, std::string_view stream_name) const {
    return claims.covers_stream(stream_name) && !find_reason(claims, stream_name);
  }

  bool operator==(const Denials&) const = default;

 private:
  [[nodiscard]] std::optional<Refusal::Reason> find_limit_reason(const Claims& claims) const {
    if (claims.viewer_limit > 0 && excess_viewers && excess_viewers->contains({claims.token_id, claims.viewer_id}))
      return Refusal::Reason::kViewerLimit;
    return std::nullopt;
  }
};

}  // namespace braidcast
