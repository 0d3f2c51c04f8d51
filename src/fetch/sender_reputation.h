#pragma once

#include <algorithm>
#include <bit>
#include <utility>

#include "fetch/pending_job.h"

namespace braidcast {

// The evidence that a sender corrupts, loses or withholds packets.
class SenderReputation {
 public:
  [[nodiscard]] bool is_corrupt() const { return is_corrupt_; }
  // Whether the sender is used despite earlier loss or corruption. Corrupt packets then count only as lost.
  [[nodiscard]] bool is_last_resort() const { return is_last_resort_; }
  void mark_last_resort() {
    is_last_resort_ = true;
    is_corrupt_ = false;
  }
  // Whether this client or others have found it corrupting or lossy, so that it gets only what the other senders cannot
  // deliver.
  [[nodiscard]] bool is_distrusted() const { return is_distrusted_; }
  void set_distrusted(bool is_distrusted) { is_distrusted_ = is_distrusted; }
  // Since when its recent loss has exceeded the other senders', or kNever.
  [[nodiscard]] TimePoint get_excess_loss_time() const { return excess_loss_time_; }
  void set_excess_loss(TimePoint now, bool has_excess) {
    excess_loss_time_ = has_excess ? std::min(excess_loss_time_, now) : kNever;
  }
  [[nodiscard]] TimePoint get_corruption_time() const { return last_corruption_time_; }
  // Of about the last 4 jobs, those that ended with a third of their packets missing: lost, queued or withheld.
  [[nodiscard]] double get_failed_job_ratio() const { return failed_job_ratio_; }

  void add_corrupt_packet(TimePoint now) {
    is_corrupt_ = !is_last_resort_;
    last_corruption_time_ = now;
  }
  // A named stream's record may have the signature of a key that the client does not know yet. It counts as corrupt
  // once the sender has had several requests for the certificate. Returns whether to send another.
  bool add_invalid_signature(TimePoint now, const Verifier& verifier) {
    if (std::exchange(newest_key_, verifier.get_newest_key()) != verifier.get_newest_key())
      certificate_request_count_ = 0;
    const bool is_named = verifier.get_stream() != kDefaultStream;
    if (is_named && now < next_certificate_request_time_) return false;
    if (!is_named || certificate_request_count_ == kMaxCertificateRequestCount) {
      add_corrupt_packet(now);
      return false;
    }
    ++certificate_request_count_;
    next_certificate_request_time_ = now + kCertificateRequestInterval;
    return true;
  }
  void record_job_end(const PendingJob& job) {
    const bool has_failed = 3 * std::popcount(job.packets & ~job.received) >= std::popcount(job.packets);
    failed_job_ratio_ += ((has_failed ? 1.0F : 0.0F) - failed_job_ratio_) / 4;
  }

 private:
  // They outlast the longest round trip, and the time that a seeder's catalog needs to get a certificate.
  static constexpr int kMaxCertificateRequestCount = 8;
  static constexpr Duration kCertificateRequestInterval = 250ms;

  bool is_corrupt_ = false;
  bool is_last_resort_ = false;
  bool is_distrusted_ = false;
  float failed_job_ratio_ = 0;
  TimePoint excess_loss_time_ = kNever;
  TimePoint last_corruption_time_ = kDistantPast;
  PublicKey newest_key_{};  // The client's, at the latest invalid signature.
  int certificate_request_count_ = 0;
  TimePoint next_certificate_request_time_ = kDistantPast;
};

}  // namespace braidcast
