// The named streams that a seeder knows, and their publishers. Seeders that have seen the same leases, in any order,
// have the same catalog.
#pragma once

#include <functional>
#include <map>

#include "protocol/catalog_messages.h"
#include "seeder/stream_admission.h"

namespace braidcast {

struct CatalogStream {
  struct Publisher {
    Announcement announcement;
    TimePoint renewal_time;
  };

  StreamCertificate certificate;  // The newest. Some publishers may have the key that it replaces.
  std::uint64_t admission_number = 0;
  // At least one. An answer from an address does not show which of the two keys its process has now, so an address has
  // an entry for each key with which it was announced.
  std::map<std::pair<Endpoint, PublicKey>, Publisher> publishers;
  StreamAdmission admission;
  StreamReport::State state = StreamReport::State::kAbsent;  // Of this seeder's replica.
  bool needs_members = true;                                 // The same.
  bool accepts_replaced_key = true;                          // Of `certificate`.
  TimePoint replaced_key_end_time = kNever;                  // When that ends.

  [[nodiscard]] TimePoint get_renewal_time() const;
  // Whether its publishers have been silent for longer than the window. Another stream may then replace it.
  [[nodiscard]] bool is_dormant(TimePoint now) const;
  // Equal on two seeders unless one has something to tell the other.
  [[nodiscard]] std::uint32_t compute_digest(TimePoint now) const;
  [[nodiscard]] std::vector<Lease> list_leases(TimePoint now) const;
  [[nodiscard]] std::vector<Endpoint> list_publishers() const;
  [[nodiscard]] StreamReport make_report() const;
};

class Catalog {
 public:
  // `lease` is verified. Adds it unless the result is a refusal.
  LeaseResult add_lease(TimePoint now, const Lease& lease);
  // Does nothing for an unknown publisher.
  void renew_lease(TimePoint now, StreamNumber stream, const Endpoint& publisher);
  // These two take a stream of the catalog.
  StreamAdmission& get_admission(StreamNumber stream) { return streams_.at(stream).admission; }
  void set_state(StreamNumber stream, StreamReport::State state, bool needs_members) {
    streams_.at(stream).state = state;
    streams_.at(stream).needs_members = needs_members;
  }
  // The stream's records verify with its replaced key only until `end_time`, or an earlier call's.
  void withdraw_replaced_key(TimePoint now, StreamNumber stream, TimePoint end_time);
  void expire_leases(TimePoint now);
  // Removes the publishers whose certificates are invalid. A stream returns to its replaced key if that has any left.
  void remove_certificates(const std::function<bool(const StreamCertificate&)>& is_invalid);

  [[nodiscard]] bool has_announcement(const Announcement& announcement) const;
  [[nodiscard]] std::uint64_t get_max_admission_number() const;
  [[nodiscard]] const std::map<StreamNumber, CatalogStream>& get_streams() const { return streams_; }
  // Grows whenever a stream or a publisher is added or removed, or a key changes.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  // Removes the stream that `lease` displaces, if any, or returns why it cannot be added.
  LeaseResult resolve_conflict(TimePoint now, const Lease& lease);

  std::map<StreamNumber, CatalogStream> streams_;
  std::uint64_t change_count_ = 0;
};

}  // namespace braidcast
