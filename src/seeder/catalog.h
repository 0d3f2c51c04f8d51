// The named streams that a seeder knows, and their publishers. Seeders that have seen the same leases, in any order,
// have the same catalog.
#pragma once

#include <map>

#include "protocol/catalog_messages.h"

namespace braidcast {

struct CatalogStream {
  struct Publisher {
    Announcement announcement;
    TimePoint renewal_time;
  };

  StreamCertificate certificate;
  std::uint64_t admission_number = 0;
  std::map<Endpoint, Publisher> publishers;  // At least one.
  // Why this seeder has no replica, and since when. Other seeders decide for themselves.
  LeaseResult local_refusal = LeaseResult::kGranted;
  TimePoint local_refusal_time = kDistantPast;

  [[nodiscard]] TimePoint get_renewal_time() const;
  // Whether its publishers have been silent for longer than the window. Another stream may then replace it.
  [[nodiscard]] bool is_dormant(TimePoint now) const;
  // Equal on two seeders unless one has something to tell the other.
  [[nodiscard]] std::uint32_t compute_digest(TimePoint now) const;
  [[nodiscard]] std::vector<Lease> list_leases(TimePoint now) const;
};

class Catalog {
 public:
  // `lease` is verified. Adds it unless the result is a refusal.
  LeaseResult add_lease(TimePoint now, const Lease& lease);
  // Does nothing for an unknown publisher.
  void renew_lease(TimePoint now, StreamNumber stream, const Endpoint& publisher);
  void refuse_stream(TimePoint now, StreamNumber stream, LeaseResult reason);
  // Also expires refusals.
  void expire_leases(TimePoint now);
  template <typename Predicate>
  void remove_streams(const Predicate& is_invalid) {
    change_count_ += std::erase_if(streams_, [&](const auto& entry) { return is_invalid(entry.second.certificate); });
  }

  [[nodiscard]] bool has_announcement(const Announcement& announcement) const;
  [[nodiscard]] std::uint64_t get_max_admission_number() const;
  [[nodiscard]] const std::map<StreamNumber, CatalogStream>& get_streams() const { return streams_; }
  // Grows whenever a stream or a publisher is added or removed, and with each start and end of a refusal.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  // Removes the stream that `lease` displaces, if any, or returns why it cannot be added.
  LeaseResult resolve_conflict(TimePoint now, const Lease& lease);

  std::map<StreamNumber, CatalogStream> streams_;
  std::uint64_t change_count_ = 0;
};

}  // namespace braidcast
