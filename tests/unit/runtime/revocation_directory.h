#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "../serve/gossip_pool.h"
#include "common/error.h"
#include "runtime/config/small_file.h"
#include "runtime/revocation/revocation_database.h"

namespace braidcast {

// A state directory that does not exist at first.
class RevocationDirectoryTest : public testing::Test {
 protected:
  ~RevocationDirectoryTest() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::filesystem::path get_path(std::string_view extension, std::string_view prefix = "") const {
    return directory_ / fmt::format("{}revocations-{}.{}", prefix, compute_key_fingerprint(key_), extension);
  }

  static std::string read_file(const std::filesystem::path& path) { return read_small_file(path, 1 << 20, "file"); }
  static void write_file(const std::filesystem::path& path, const std::string& content) {
    create_directories(path.parent_path());
    std::ofstream(path) << content;
  }

  // Starts and stops a server.
  [[nodiscard]] std::vector<std::uint64_t> load_token_ids() const {
    std::vector<std::uint64_t> token_ids;
    for (const auto& revocation : RevocationDatabase(directory_, key_).load_revocations())
      std::ranges::copy(revocation->get_revoked_ids(), std::back_inserter(token_ids));
    std::ranges::sort(token_ids);
    return token_ids;
  }

  std::filesystem::path directory_ = testing::TempDir() + "revocations-" + format_hex(generate_secret());
  PublicKey key_ = derive_seeder_key(kGossipKey).publisher_public_key;
};

}  // namespace braidcast
