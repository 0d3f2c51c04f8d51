#include "runtime/revocation_file.h"

#include <gtest/gtest.h>

#include <fstream>

namespace braidcast {
namespace {

TEST(RevocationFileTest, KeepsWhatTwoProcessesSaveAroundAnIncompleteLine) {
  const std::filesystem::path directory = testing::TempDir() + "revocations-" + format_hex(generate_secret());
  const IssuerKey key = derive_issuer_key(PublisherKey{{1}});
  const std::vector expected_revocations{sign_revocation(key, std::array<std::uint64_t, 1>{1}),
                                         sign_revocation(key, std::array<std::uint64_t, 2>{2, 3})};
  Revocation forged = expected_revocations[0];
  forged.token_ids = {4};
  {
    RevocationFile file(directory, key.publisher_public_key);
    EXPECT_TRUE(file.load_revocations().empty());
    for (const Revocation& revocation : {expected_revocations[0], forged}) file.save_revocation(revocation);
  }
  std::ofstream(std::filesystem::directory_iterator(directory)->path(), std::ios::app) << "01z";
  {
    RevocationFile file(directory, key.publisher_public_key);
    for (const Revocation& revocation : expected_revocations) file.save_revocation(revocation);
  }
  EXPECT_EQ(RevocationFile(directory, key.publisher_public_key).load_revocations(), expected_revocations);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace braidcast
