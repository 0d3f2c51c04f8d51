#include <sys/syscall.h>
#include <unistd.h>

#include "revocation_directory.h"
#include "runtime/storage/sqlite_connection.h"

namespace {

// Runs before each sync of a file or directory, and returns whether that succeeds.
std::function<bool()> handle_sync;

int run_sync(long system_call, int descriptor) {
  if (!handle_sync || handle_sync()) return static_cast<int>(syscall(system_call, descriptor));
  errno = EIO;
  return -1;
}

}  // namespace

// These replace the C library's in this executable.
extern "C" int fsync(int fd) { return run_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return run_sync(SYS_fdatasync, fildes); }

namespace braidcast {
namespace {

using testing::ElementsAre;

class RevocationDatabaseTest : public RevocationDirectoryTest {
 protected:
  ~RevocationDatabaseTest() override { handle_sync = nullptr; }

  static bool wait_for_sync(RevocationDatabase& database, Duration timeout = 60s) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    const std::uint64_t number = database.request_sync();
    while (database.get_finished_sync() < number && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(1ms);
    return database.get_finished_sync() >= number;
  }
  static bool save_token(RevocationDatabase& database, std::uint64_t token_id, Duration timeout = 60s) {
    database.save_revocation(std::make_shared<Revocation>(make_revocation(token_id)));
    return wait_for_sync(database, timeout);
  }

  // Returns the file's content after a server has saved `revocations` in it.
  std::string save_revocations(const std::vector<Revocation>& revocations) {
    {
      RevocationDatabase database(directory_, key_);
      for (const Revocation& revocation : revocations)
        database.save_revocation(std::make_shared<Revocation>(revocation));
    }
    return read_file(path_);
  }

  // The table gets an interior page.
  std::string save_long_revocations() {
    std::vector<Revocation> revocations;
    for (std::uint64_t first_id = 0; first_id < kLongTokenCount; first_id += Revocation::kMaxTokenCount)
      revocations.push_back(make_revocation(first_id, Revocation::kMaxTokenCount));
    return save_revocations(revocations);
  }

  static constexpr std::size_t kLongTokenCount = 5UL * Revocation::kMaxTokenCount;
  std::filesystem::path path_ = get_path("db");
};

TEST_F(RevocationDatabaseTest, CreatesALoadableFileAtItsStart) {
  EXPECT_TRUE(load_token_ids().empty());
  EXPECT_TRUE(exists(path_));
  EXPECT_TRUE(load_token_ids().empty());
}

TEST_F(RevocationDatabaseTest, LoadsWholeRevocationsOnce) {
  const std::vector expected{make_revocation(500, 3), make_revocation(1, Revocation::kMaxTokenCount)};
  save_revocations({expected[0]});
  save_revocations(expected);
  EXPECT_THAT(RevocationDatabase(directory_, key_).load_revocations(),
              testing::UnorderedElementsAre(testing::Pointee(expected[0]), testing::Pointee(expected[1])));
}

TEST_F(RevocationDatabaseTest, KeepsWhatConcurrentServersSave) {
  std::vector<std::jthread> servers;
  for (const std::uint64_t first_id : {10, 20, 30, 40}) {
    servers.emplace_back([this, first_id] {
      RevocationDatabase database(directory_, key_);
      for (const std::uint64_t token_id : {first_id, 1UL, first_id + 1}) EXPECT_TRUE(save_token(database, token_id));
    });
  }
  servers.clear();
  EXPECT_THAT(load_token_ids(), ElementsAre(1, 10, 11, 20, 21, 30, 31, 40, 41));
  EXPECT_THAT(std::vector(std::filesystem::directory_iterator(directory_), {}), testing::SizeIs(1));
}

TEST_F(RevocationDatabaseTest, MergesARestoredBackupBeforeItConfirmsAndAtItsExit) {
  const std::string backup = save_revocations({make_revocation(1), make_revocation(3)});
  remove(path_);
  {
    RevocationDatabase database(directory_, key_);
    ASSERT_TRUE(save_token(database, 1) && save_token(database, 2));
    write_file(path_, backup);
    ASSERT_TRUE(wait_for_sync(database));
    EXPECT_THAT(load_token_ids(), ElementsAre(1, 2, 3));
    write_file(path_, backup);
  }
  EXPECT_THAT(load_token_ids(), ElementsAre(1, 2, 3));
}

TEST_F(RevocationDatabaseTest, NeitherWritesNorConfirmsDuringASlowRestoration) {
  const std::string backup = save_revocations({make_revocation(1)});
  RevocationDatabase database(directory_, key_);
  for (const std::size_t size : {0UL, backup.size() - 1}) {
    write_file(path_, backup.substr(0, size));
    EXPECT_FALSE(save_token(database, 2, /*timeout=*/1200ms));
    EXPECT_EQ(read_file(path_), backup.substr(0, size));
  }
  write_file(path_, backup);
  ASSERT_TRUE(wait_for_sync(database));
  EXPECT_THAT(load_token_ids(), ElementsAre(1, 2));
}

TEST_F(RevocationDatabaseTest, WritesADeletedDirectoryAnewWithoutARequest) {
  RevocationDatabase database(directory_, key_);
  ASSERT_TRUE(save_token(database, 1));
  remove_all(directory_);
  for (int attempt = 0; attempt < 600 && load_token_ids().empty(); ++attempt) std::this_thread::sleep_for(100ms);
  EXPECT_THAT(load_token_ids(), ElementsAre(1));
}

TEST_F(RevocationDatabaseTest, ConfirmsNothingWhileSyncsFail) {
  save_revocations({make_revocation(1)});
  std::atomic<bool> is_disk_working = false;
  handle_sync = [&] { return is_disk_working.load(); };
  RevocationDatabase database(directory_, key_);
  EXPECT_FALSE(save_token(database, 1, /*timeout=*/300ms));  // Its row may be only in the page cache.
  EXPECT_FALSE(save_token(database, 2, /*timeout=*/1200ms));
  is_disk_working = true;
  ASSERT_TRUE(wait_for_sync(database));
  EXPECT_THAT(load_token_ids(), ElementsAre(1, 2));
}

TEST_F(RevocationDatabaseTest, ConfirmsWhileRevocationsArriveDuringEachSync) {
  constexpr int kMaxTokenCount = 100;
  int token_count = 1;
  {
    RevocationDatabase database(directory_, key_);
    handle_sync = [&] {
      if (database.get_finished_sync() == 0 && token_count < kMaxTokenCount)
        database.save_revocation(std::make_shared<Revocation>(make_revocation(++token_count)));
      return true;
    };
    ASSERT_TRUE(save_token(database, 1));
  }
  handle_sync = nullptr;
  EXPECT_LT(token_count, kMaxTokenCount);
  EXPECT_EQ(load_token_ids().size(), token_count);
}

TEST_F(RevocationDatabaseTest, KeepsConfirmedRevocationsAfterACrashAtAnySync) {
  save_revocations({make_revocation(1000)});
  std::vector<std::map<std::filesystem::path, std::string>> snapshots;
  handle_sync = [&] {
    auto& files = snapshots.emplace_back();
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) files[entry] = read_file(entry);
    return true;
  };
  save_long_revocations();
  handle_sync = nullptr;
  ASSERT_THAT(snapshots, testing::Contains(testing::Contains(testing::Key(get_path("db-journal")))));
  for (const auto& files : snapshots) {
    remove_all(directory_);
    for (const auto& [path, content] : files) write_file(path, content);
    EXPECT_THAT(load_token_ids(), testing::Contains(1000));
    // The operator removes the database, but not its journal.
    for (const auto& [path, content] : files) write_file(path, content);
    remove(path_);
    save_revocations({make_revocation(2000)});
    EXPECT_THAT(load_token_ids(), ElementsAre(2000));
  }
}

TEST_F(RevocationDatabaseTest, RefusesEveryTruncation) {
  const std::string content = save_long_revocations();
  for (std::size_t size = 0; size < content.size(); size += size % 512 == 0 ? 511 : 1) {
    write_file(path_, content.substr(0, size));
    EXPECT_THROW(std::ignore = load_token_ids(), UserError) << size << " bytes";
  }
}

TEST_F(RevocationDatabaseTest, LoadsAllRevocationsOrNoneFromADamagedFile) {
  const std::string content = save_long_revocations();
  const std::vector<std::uint64_t> expected_ids = load_token_ids();
  ASSERT_EQ(expected_ids.size(), kLongTokenCount);
  constexpr std::size_t kPageSize = 4096;
  Random random(1);
  int refusal_count = 0;
  for (int attempt = 0; attempt < 300; ++attempt) {
    // Every third change is in a page header, which has the page's row count.
    const std::size_t offset = random.draw_index(content.size() / kPageSize) * kPageSize +
                               random.draw_index(attempt % 3 == 0 ? 12 : kPageSize);
    const std::size_t size = attempt % 2 == 0 ? 1 : std::min(random.draw_index(2 * kPageSize), content.size() - offset);
    const char value = size == 1 ? static_cast<char>(content[offset] - 1) : '\0';
    write_file(path_, std::string(content).replace(offset, size, size, value));
    try {
      EXPECT_EQ(load_token_ids(), expected_ids) << size << " bytes at " << offset;
    } catch (const UserError&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 100);
}

TEST_F(RevocationDatabaseTest, RefusesALaterSchemaVersion) {
  save_revocations({make_revocation(1)});
  SqliteConnection(path_, SqliteConnection::Mode::kOpenExisting).execute_script("PRAGMA user_version = 2");
  EXPECT_THAT([&] { std::ignore = load_token_ids(); },
              testing::ThrowsMessage<UserError>(testing::HasSubstr("schema version is 2")));
}

TEST_F(RevocationDatabaseTest, ConfirmsOnlyIntoAFileThatItCanLoad) {
  const std::string content = save_long_revocations();
  constexpr std::size_t kPageSize = 4096;
  Random random(1);
  int refusal_count = 0;
  for (std::size_t attempt = 0; attempt < 60; ++attempt) {
    write_file(path_, content);
    RevocationStore store(path_, key_);
    store.load_files();
    store.save_revocations();
    // Each page in turn is zeroed, and then single bytes change.
    const bool zeroes_page = attempt < content.size() / kPageSize;
    const std::size_t offset = zeroes_page ? attempt * kPageSize : random.draw_index(content.size());
    const std::size_t size = zeroes_page ? kPageSize : 1;
    const auto damage_file = [&] {
      std::fstream(path_).seekp(static_cast<std::streamoff>(offset))
          << std::string(size, zeroes_page ? '\0' : static_cast<char>(~content[offset]));
    };
    // Half of the faults coincide with the server's own write, so the file's version does not show them.
    if (attempt % 2 == 0) damage_file();
    handle_sync = [&, is_due = attempt % 2 == 1]() mutable {
      if (!exists(get_path("db-journal")) && std::exchange(is_due, false)) damage_file();
      return true;
    };
    store.add_revocation(std::make_shared<Revocation>(make_revocation(9000)));
    try {
      store.save_revocations();
      EXPECT_EQ(load_token_ids().size(), kLongTokenCount + 1) << size << " bytes at " << offset;
    } catch (const SqliteError&) {
      ++refusal_count;
    }
    handle_sync = nullptr;
  }
  EXPECT_GT(refusal_count, 15);
}

TEST_F(RevocationDatabaseTest, CallsAFileWithoutItsTableDamaged) {
  save_revocations({make_revocation(1)});
  SqliteConnection(path_, SqliteConnection::Mode::kOpenExisting).execute_script("DROP TABLE revocations");
  EXPECT_THAT([&] { std::ignore = load_token_ids(); },
              testing::ThrowsMessage<UserError>(testing::HasSubstr("damaged")));
}

class PausedServerTest : public RevocationDatabaseTest, public testing::WithParamInterface<const char*> {};

TEST_P(PausedServerTest, BlocksNeitherTheStartNorTheConfirmationsOfOthers) {
  save_long_revocations();
  std::optional<SqliteConnection> paused_server(std::in_place, path_, SqliteConnection::Mode::kOpenExisting);
  paused_server->execute_script(GetParam());
  RevocationStore store(path_, key_);
  EXPECT_EQ(store.load_files().size(), kLongTokenCount / Revocation::kMaxTokenCount);
  for (const std::uint64_t token_id : {9000, 9001}) {
    store.add_revocation(std::make_shared<Revocation>(make_revocation(token_id)));
    store.save_revocations();
  }
  EXPECT_EQ(RevocationStore(path_, key_).load_files().size(), kLongTokenCount / Revocation::kMaxTokenCount + 2);

  // Any later server moves them to the main file.
  paused_server.reset();
  EXPECT_EQ(load_token_ids().size(), kLongTokenCount + 2);
  EXPECT_THAT(std::vector(std::filesystem::directory_iterator(directory_), {}), testing::SizeIs(1));
  EXPECT_EQ(load_token_ids().size(), kLongTokenCount + 2);
}

std::string get_lock_name(const testing::TestParamInfo<const char*>& parameter) {
  return std::array{"Shared", "Reserved", "Exclusive"}.at(parameter.index);
}

// The small cache makes the last one write uncommitted pages to the file.
INSTANTIATE_TEST_SUITE_P(
    Locks, PausedServerTest,
    testing::Values("BEGIN; SELECT count(*) FROM revocations", "BEGIN IMMEDIATE",
                    "PRAGMA cache_size = 1; BEGIN; UPDATE revocations SET record = zeroblob(99999)"),
    get_lock_name);

}  // namespace
}  // namespace braidcast
