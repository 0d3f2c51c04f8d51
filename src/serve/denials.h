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
  std::size_t revoked_token_count = 0;  // That set grows in place, so only this shows a change.
  std::shared_ptr<const ViewerKeySet> excess_viewers;

  [[nodiscard]] std::optional<Refusal::Reason> find_reason(const Claims& claims, std::string_view stream_name) const {
    if (claims.role != Claims::Role::kViewer) return std::nullopt;
    if (revoked_token_ids && revoked_token_ids->has_token(claims, stream_name)) return Refusal::Reason::kRevokedToken;
    if (claims.viewer_limit > 0 && excess_viewers && excess_viewers->contains({claims.token_id, claims.viewer_id})) {
      return Refusal::Reason::kViewerLimit;
    }
    return std::nullopt;
  }

  bool operator==(const Denials&) const = default;
};

}  // namespace braidcast
