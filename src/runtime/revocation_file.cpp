#include "runtime/revocation_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "common/error.h"
#include "protocol/wire.h"
#include "runtime/directory_sync.h"
#include "runtime/log.h"

namespace braidcast {
namespace {

constexpr Duration kCheckInterval = 250ms;

std::string format_line(const Revocation& revocation) { return format_hex(encode_revocation(revocation)); }

// Calls `handle_line` for each line that is not empty. A missing file has none. Throws std::system_error.
void read_lines(const std::filesystem::path& path, const std::function<void(const std::string&)>& handle_line) {
  std::ifstream file(path);
  if (!file.is_open() && errno == ENOENT) return;
  for (std::string line; file >> line;) {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    line.erase(line.find_last_not_of('\0') + 1);  // A power loss can leave zeros instead of the end of a write.
    if (!line.empty()) handle_line(line);
  }
  check_system_call(file.eof() ? 0 : -1, "read");
}

}  // namespace

RevocationFile::RevocationFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key)
    : path_(absolute(directory / fmt::format("revocations-{}.txt", compute_key_fingerprint(publisher_public_key)))),
      publisher_public_key_(publisher_public_key),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

std::vector<RevocationPointer> RevocationFile::load_revocations() {
  SignatureCache cache;
  std::vector<RevocationPointer> revocations;
  absl::flat_hash_set<std::uint64_t> hashes;
  int truncated_count = 0;
  const auto parse_line = [&](const std::string& line) {
    const bool is_hex = std::ranges::all_of(line, absl::ascii_isxdigit);
    const std::string bytes = is_hex ? absl::HexStringToBytes(line) : "";
    const auto revocation = decode_revocation(view_bytes(bytes));
    if (revocation && hashes.contains(revocation->compute_hash())) return;
    if (revocation && verify_record(*revocation, Verifier(publisher_public_key_, &cache))) {
      hashes.insert(revocation->compute_hash());
      revocations.push_back(std::make_shared<const Revocation>(*revocation));
    } else if (is_hex && is_truncated_revocation(view_bytes(bytes))) {
      ++truncated_count;
    } else {
      constexpr std::size_t kQuotedSize = 16;
      throw UserError(
          "--state-directory: the line of {} that ends with \"{}\" is damaged, so revoked tokens could play; expected "
          "a signed revocation as hex digits in ASCII or UTF-8; restore the file, or remove it if another server has "
          "an intact one",
          path_.string(), absl::CHexEscape(line.substr(line.size() - std::min(line.size(), kQuotedSize))));
    }
  };
  try {
    read_lines(path_, parse_line);
  } catch (const std::system_error& error) {
    throw UserError("--state-directory: cannot read {}: {}", path_.string(), error.code().message());
  }
  if (truncated_count > 0)
    log_warning("ignored {} incomplete lines of {}, as interrupted writes leave them", truncated_count, path_.string());
  const std::lock_guard lock(mutex_);
  new_revocations_.insert(new_revocations_.end(), revocations.begin(), revocations.end());
  return revocations;
}

void RevocationFile::save_revocation(RevocationPointer revocation) {
  {
    const std::lock_guard lock(mutex_);
    new_revocations_.push_back(std::move(revocation));
  }
  request_sync();
}

std::uint64_t RevocationFile::request_sync() {
  const std::lock_guard lock(mutex_);
  change_.notify_one();
  return ++requested_sync_;
}

void RevocationFile::run_thread(const std::stop_token& stop) {
  std::uint64_t sync_number = 0;
  std::size_t hashed_count = 0;
  bool has_failed = false;
  for (bool is_last_pass = false; !is_last_pass;) {
    try {
      std::unique_lock lock(mutex_);
      change_.wait_for(lock, stop, kCheckInterval, [&] { return !has_failed && requested_sync_ > finished_sync_; });
      is_last_pass = stop.stop_requested();
      sync_number = requested_sync_;
      for (const RevocationPointer& revocation : new_revocations_) entries_.push_back({revocation});
      new_revocations_.clear();
      lock.unlock();

      for (; hashed_count < entries_.size(); ++hashed_count)
        entries_[hashed_count].line_hash = std::hash<std::string>{}(format_line(*entries_[hashed_count].revocation));
      if (entries_.empty() || complete_file()) finished_sync_ = sync_number;
      has_failed = false;
    } catch (const std::exception& error) {
      if (std::exchange(has_failed, true)) continue;
      log_error("cannot save revocations to {}: {}; expected a writable --state-directory; retrying", path_.string(),
                error.what());
    }
  }
}

// It takes no lock, because a paused process would keep it from the others. A race only repeats lines.
bool RevocationFile::complete_file() {
  const FileVersion version = read_file_version();
  if (version != durable_version_) durable_count_ = 0;
  if (durable_count_ == entries_.size()) return true;
  absl::flat_hash_set<std::size_t> line_hashes;
  if (durable_count_ == 0)
    read_lines(path_, [&](const std::string& line) { line_hashes.insert(std::hash<std::string>{}(line)); });
  std::string text;
  for (const Entry& entry : std::span(entries_).subspan(durable_count_)) {
    if (line_hashes.contains(entry.line_hash)) continue;
    if (text.empty()) text = "\n";  // Ends a line that a crash has left incomplete.
    text += format_line(*entry.revocation) + '\n';
  }

  create_directories(path_.parent_path());
  const int flags = text.empty() ? O_RDONLY : O_WRONLY | O_CREAT | O_APPEND;
  const FileDescriptor file(check_system_call(open(path_.c_str(), flags | O_CLOEXEC, 0644), "open"));
  // The rest of a short write must not follow, since another process may have appended. Another write gets the cause.
  if (!text.empty() && write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    check_system_call(static_cast<int>(write(file.get(), "\n", 1)), "write");
    return false;
  }
  const FileVersion written_version = read_file_version();
  check_system_call(fsync(file.get()), "fsync");
  if (durable_count_ == 0) sync_parent_directories(path_);
  if (written_version.size != version.size + std::ssize(text)) return false;
  durable_version_ = written_version;
  durable_count_ = entries_.size();
  return true;
}

RevocationFile::FileVersion RevocationFile::read_file_version() const {
  struct stat status {};
  if (stat(path_.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec * 1s + std::chrono::nanoseconds{status.st_ctim.tv_nsec}};
}

}  // namespace braidcast
