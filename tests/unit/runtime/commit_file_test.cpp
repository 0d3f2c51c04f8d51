#include "runtime/storage/commit_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/sample_segment.h"

namespace braidcast {
namespace {

TEST(CommitFileTest, LoadsOnlyIntactSignedCommits) {
  const std::filesystem::path directory = testing::TempDir() + "commit_file_" + std::to_string(getpid());
  const PublicKey key = derive_signer(sample::kPublisherKey).get_public_key();
  EXPECT_THAT(CommitFile(directory, key, "checkpoint").load_commits(), testing::IsEmpty());
  const Commit commit = sample::seal_segment(sample::generate_media(10)).commit;
  Commit altered_commit = commit;
  ++altered_commit.offset;
  CommitFile(directory, key, "checkpoint").save_commits(std::array{altered_commit, commit});
  std::ofstream(std::filesystem::directory_iterator(directory)->path(), std::ios::app) << "AAAA\r\n"
                                                                                       << std::string(100'000, '?');
  EXPECT_THAT(CommitFile(directory, key, "checkpoint").load_commits(), testing::ElementsAre(commit));
  remove_all(directory);
}

TEST(CommitFileTest, LoadsTheCommitsOfANamedStream) {
  const std::filesystem::path directory = testing::TempDir() + "named_commit_file_" + std::to_string(getpid());
  const Signer signer = derive_signer(issue_stream_key(sample::kPublisherKey, {.name = "league/a"}));
  Commit commit = sample::seal_segment(sample::generate_media(10)).commit;
  commit.descriptor.stream = signer.get_stream();
  sign_record(commit, signer);
  const PublicKey& key = signer.get_public_key();
  CommitFile(directory, key, "checkpoint").save_commits(std::array{commit});
  EXPECT_THAT(CommitFile(directory, key, "checkpoint", signer.get_stream()).load_commits(),
              testing::ElementsAre(commit));
  EXPECT_THAT(CommitFile(directory, key, "checkpoint").load_commits(), testing::IsEmpty());
  EXPECT_THAT(CommitFile(directory, key, "checkpoint").load_commits(true), testing::ElementsAre(commit));
  remove_all(directory);
}

}  // namespace
}  // namespace braidcast
