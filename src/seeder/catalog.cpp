#include "seeder/catalog.h"

#include <algorithm>

#include "common/assert.h"
#include "common/random.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr Duration kDormancyTimeout = kRetentionDuration + 5s;
// Each costs every seeder its heartbeats. A publisher and its standby may have two addresses and two keys each.
constexpr std::size_t kMaxPublisherCount = 8;

std::pair<Endpoint, PublicKey> make_publisher_key(const Announcement& announcement) {
  return {announcement.endpoint, announcement.certificate.public_key};
}

TimePoint get_entry_renewal_time(const decltype(CatalogStream::publishers)::value_type& entry) {
  return entry.second.renewal_time;
}

// Of two streams that conflict, the lower stays.
auto compute_rank(bool is_dormant, std::uint64_t admission_number, const std::string& name) {
  return std::tuple(is_dormant, is_dormant ? ~admission_number : admission_number, std::string_view(name));
}

}  // namespace

TimePoint CatalogStream::get_renewal_time() const {
  BRAIDCAST_ASSERT(!publishers.empty());
  return std::ranges::max_element(publishers, {}, get_entry_renewal_time)->second.renewal_time;
}

bool CatalogStream::is_dormant(TimePoint now) const { return now - get_renewal_time() >= kDormancyTimeout; }

// A seeder that cannot hear a publisher gets another digest from its peers', and so learns of the renewals.
std::uint32_t CatalogStream::compute_digest(TimePoint now) const {
  std::uint64_t digest = admission_number;
  for (const auto& [key, publisher] : publishers) {
    const bool is_silent = now - publisher.renewal_time >= kDormancyTimeout;
    digest = Random(digest ^ WireReader(publisher.announcement.signature).read_u64()).draw_bits() + (is_silent ? 1 : 0);
  }
  return static_cast<std::uint32_t>(digest);
}

std::vector<Lease> CatalogStream::list_leases(TimePoint now) const {
  std::vector<Lease> leases;
  for (const auto& [key, publisher] : publishers) {
    // A lease does not age in transit, so one that is about to expire could circulate for good.
    if (const Duration age = now - publisher.renewal_time; age < kLeaseDuration - kDormancyTimeout)
      leases.push_back({publisher.announcement, age, admission_number});
  }
  return leases;
}

std::vector<Endpoint> CatalogStream::list_publishers() const {
  std::vector<Endpoint> endpoints;
  endpoints.reserve(publishers.size());
  for (const auto& [key, publisher] : publishers) {
    if (endpoints.empty() || endpoints.back() != key.first) endpoints.push_back(key.first);
  }
  return endpoints;
}

StreamReport CatalogStream::make_report() const {
  if (admission.is_refused()) return {.has_withdrawn_replaced_key = !accepts_replaced_key};
  return {state, !accepts_replaced_key, admission.get_rate(), admission.get_admitted_rate(), needs_members};
}

LeaseResult Catalog::add_lease(TimePoint now, const Lease& lease) {
  if (const LeaseResult result = resolve_conflict(now, lease); result != LeaseResult::kGranted) return result;
  const Announcement& announcement = lease.announcement;
  CatalogStream& stream = streams_
                              .try_emplace(announcement.certificate.get_stream(),
                                           CatalogStream{announcement.certificate, lease.admission_number})
                              .first->second;
  stream.admission_number = std::min(stream.admission_number, lease.admission_number);
  const CatalogStream::Publisher publisher{announcement, now - lease.age};
  const auto [entry, is_new] = stream.publishers.try_emplace(make_publisher_key(announcement), publisher);
  if (publisher.renewal_time > entry->second.renewal_time) entry->second = publisher;
  if (stream.publishers.size() > kMaxPublisherCount)
    stream.publishers.erase(std::ranges::min_element(stream.publishers, {}, get_entry_renewal_time));
  if (is_new && stream.publishers.contains(make_publisher_key(announcement))) ++change_count_;
  BRAIDCAST_ASSERT(streams_.size() <= kMaxStreamCount);
  return LeaseResult::kGranted;
}

LeaseResult Catalog::resolve_conflict(TimePoint now, const Lease& lease) {
  const StreamCertificate& certificate = lease.announcement.certificate;
  const auto get_rank = [now](const auto& entry) {
    return compute_rank(entry.second.is_dormant(now), entry.second.admission_number, entry.second.certificate.name);
  };
  auto other = streams_.find(certificate.get_stream());
  const bool has_number = other != streams_.end();
  if (has_number && other->second.certificate.name == certificate.name) {
    const StreamCertificate& current = other->second.certificate;
    if (current == certificate || current.replaces_certificate(certificate)) return LeaseResult::kGranted;
    if (certificate.replaces_certificate(current)) {
      CatalogStream& stream = other->second;
      std::erase_if(stream.publishers,
                    [&](const auto& entry) { return entry.second.announcement.certificate != current; });
      stream.certificate = certificate;
      stream.accepts_replaced_key = true;
      stream.replaced_key_end_time = kNever;
      ++change_count_;
      return LeaseResult::kGranted;
    }
    if (std::pair(certificate.issue_unix_ms, certificate.id) <= std::pair(current.issue_unix_ms, current.id))
      return LeaseResult::kReplacedKey;
  } else {
    if (!has_number && streams_.size() < kMaxStreamCount) return LeaseResult::kGranted;
    if (!has_number) other = std::ranges::max_element(streams_, {}, get_rank);
    if (get_rank(*other) < compute_rank(lease.age >= kDormancyTimeout, lease.admission_number, certificate.name))
      return has_number ? LeaseResult::kNumberConflict : LeaseResult::kCatalogFull;
  }
  streams_.erase(other);
  return LeaseResult::kGranted;
}

void Catalog::renew_lease(TimePoint now, StreamNumber stream, const Endpoint& publisher) {
  const auto stream_entry = streams_.find(stream);
  if (stream_entry == streams_.end()) return;
  for (auto& [key, entry] : stream_entry->second.publishers) {
    if (key.first == publisher) entry.renewal_time = now;
  }
}

void Catalog::withdraw_replaced_key(TimePoint now, StreamNumber stream, TimePoint end_time) {
  CatalogStream& entry = streams_.at(stream);
  entry.replaced_key_end_time = std::min(entry.replaced_key_end_time, end_time);
  if (now >= entry.replaced_key_end_time && std::exchange(entry.accepts_replaced_key, false)) ++change_count_;
}

void Catalog::remove_certificates(const std::function<bool(const StreamCertificate&)>& is_invalid) {
  for (auto& [number, stream] : streams_) {
    change_count_ += std::erase_if(
        stream.publishers, [&](const auto& entry) { return is_invalid(entry.second.announcement.certificate); });
    if (stream.publishers.empty() || !is_invalid(stream.certificate)) continue;
    stream.certificate = stream.publishers.begin()->second.announcement.certificate;
    // Its own predecessor was dropped at the replacement.
    stream.accepts_replaced_key = !stream.certificate.find_replaced_key();
    ++change_count_;
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.publishers.empty(); });
}

void Catalog::expire_leases(TimePoint now) {
  for (auto& [number, stream] : streams_) {
    change_count_ += std::erase_if(
        stream.publishers, [&](const auto& entry) { return now - entry.second.renewal_time >= kLeaseDuration; });
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.publishers.empty(); });
}

bool Catalog::has_announcement(const Announcement& announcement) const {
  const auto stream = streams_.find(announcement.certificate.get_stream());
  if (stream == streams_.end()) return false;
  const auto entry = stream->second.publishers.find(make_publisher_key(announcement));
  return entry != stream->second.publishers.end() && entry->second.announcement == announcement;
}

std::uint64_t Catalog::get_max_admission_number() const {
  std::uint64_t number = 0;
  for (const auto& [stream_number, stream] : streams_) number = std::max(number, stream.admission_number);
  return number;
}

}  // namespace braidcast
