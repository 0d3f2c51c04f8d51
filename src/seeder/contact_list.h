// The seeders that one seeder knows without any publisher's help, so that a pool outlasts its bootstrap peers.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/catalog_messages.h"

namespace braidcast {

class ContactList {
 public:
  struct Entry {
    Contact contact;
    TimePoint time;
    bool has_sent_message = false;  // Otherwise another seeder has named it.
  };

  void add_sender(TimePoint now, const Contact& contact) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.contact.endpoint == contact.endpoint; });
    if (entries_.size() == kMaxEntryCount) entries_.pop_back();
    entries_.insert(entries_.begin(), {contact, now, true});
  }
  void add_referral(TimePoint now, const Contact& contact) {
    if (std::ranges::any_of(entries_, [&](const Entry& entry) { return entry.contact.endpoint == contact.endpoint; }))
      return;
    if (entries_.size() == kMaxEntryCount) entries_.pop_back();
    entries_.push_back({contact, now});
  }
  void expire_entries(TimePoint now) {
    std::erase_if(entries_, [&](const Entry& entry) { return now - entry.time > kLeaseDuration; });
  }

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }
  // The latest first. Only these are passed on, so that the address of a failed seeder does not circulate.
  [[nodiscard]] std::vector<Contact> list_senders(std::size_t max_count = kMaxEntryCount) const {
    std::vector<Contact> contacts;
    for (const Entry& entry : entries_) {
      if (entry.has_sent_message && contacts.size() < max_count) contacts.push_back(entry.contact);
    }
    return contacts;
  }

 private:
  static constexpr std::size_t kMaxEntryCount = 16;

  std::vector<Entry> entries_;
};

}  // namespace braidcast
