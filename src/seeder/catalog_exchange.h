#pragma once

#include <map>

#include "common/random.h"
#include "protocol/node.h"
#include "seeder/catalog.h"
#include "seeder/contact_list.h"
#include "seeder/referral_table.h"
#include "serve/server.h"

namespace braidcast {

struct CatalogConfig {
  SeederKey key;  // Of the pool.
  Secret entropy{};
  PoolTag pool_tag = 0;
  SignatureCache* signature_cache = nullptr;
};

// Keeps a seeder's catalog: it grants the leases of publishers, and compares the catalog with those of random seeders,
// and after a change with several at once.
class CatalogExchange {
 public:
  // `server` has the wall clock and the revocations, and sends the messages. It must outlive the exchange.
  CatalogExchange(const CatalogConfig& config, Server& server);

  // Takes a LeaseRequest or a CatalogMessage.
  void receive_datagram(TimePoint now, const Datagram& datagram);
  // Call it about every 100 ms. `peers` are the configured ones, and `members` those of a running stream, if any.
  void update_catalog(TimePoint now, std::span<const MemberRecord> members, std::span<const Endpoint> peers);

  // Whether the seeder has had time to learn the pool's catalog.
  void set_current(bool is_current) { is_current_ = is_current; }
  [[nodiscard]] bool is_current() const { return is_current_; }

  // Of the streams that the seeder carries.
  void set_own_members(std::map<StreamNumber, StreamMember> members) { own_members_ = std::move(members); }
  // For the others.
  [[nodiscard]] const auto& get_referrals() const { return referrals_.get_referrals(); }

  [[nodiscard]] Catalog& get_catalog() { return catalog_; }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // The seeders that have sent the latest summaries.
  [[nodiscard]] std::vector<Endpoint> list_contacts() const;
  [[nodiscard]] std::vector<Contact> list_tagged_contacts() const { return contacts_.list_senders(); }

 private:
  void receive_request(TimePoint now, const Datagram& datagram, const LeaseRequest& request);
  void receive_message(TimePoint now, const Endpoint& source, const CatalogMessage& message);
  void answer_summary(TimePoint now, const Contact& sender, const CatalogMessage& message);
  // Returns its record in a random stream of those for which the sender of `summary` needs one, or null.
  const StreamMember* draw_member(TimePoint now, const CatalogMessage& summary);
  // Returns whether any of them differs from this seeder's.
  bool receive_summary_reports(TimePoint now, const Endpoint& source, const CatalogMessage& message);
  // Returns whether the sender has something to learn from this seeder's report.
  bool receive_report(TimePoint now, const Endpoint& source, StreamNumber stream, const StreamReport& report);
  LeaseResult add_lease(TimePoint now, const Lease& lease);
  // Returns kGranted unless `certificate` has expired or is revoked.
  [[nodiscard]] LeaseResult check_certificate(TimePoint now, const StreamCertificate& certificate) const;
  [[nodiscard]] bool is_revoked(const CertifiedKey& key, std::string_view stream_name) const;
  // If the key that the stream's certificate replaces is revoked, its records verify only until `end_time`.
  void check_replaced_key(TimePoint now, const StreamCertificate& certificate, TimePoint end_time);
  [[nodiscard]] CatalogMessage make_summary(TimePoint now, CatalogMessage::Kind kind) const;
  [[nodiscard]] std::uint64_t read_unix_ms(TimePoint now) const;
  [[nodiscard]] std::uint64_t create_cookie(TimePoint now, const Endpoint& peer) const;
  [[nodiscard]] bool verify_cookie(TimePoint now, const Endpoint& peer, std::uint64_t cookie) const;
  void send_message(TimePoint now, const Contact& recipient, CatalogMessage message);

  CatalogConfig config_;
  Server& server_;
  MessageKey control_key_;
  MacKey cookie_key_;
  Random random_;
  Catalog catalog_;
  ContactList contacts_;
  std::map<StreamNumber, StreamMember> own_members_;
  ReferralTable referrals_;
  // Of the configured peers, or 0 until one has been heard. Its address may pass to another pool.
  std::map<Endpoint, PoolTag> peer_tags_;
  bool is_current_ = false;
  std::uint64_t sent_change_count_ = 0;
  TimePoint comparison_time_ = kDistantPast;
  TimePoint peer_comparison_time_ = kDistantPast;
};

}  // namespace braidcast
