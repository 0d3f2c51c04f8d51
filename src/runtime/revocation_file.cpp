#include "runtime/revocation_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>

#include <fstream>

#include "common/error.h"
#include "protocol/wire.h"
#include "runtime/log.h"

namespace braidcast {
namespace {

constexpr Duration kRetryInterval = 1s;

bool append_durably(const std::filesystem::path& path, const std::string& text) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);  // A failure shows in the next call.
  const FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  return file.is_open() && write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0 &&
         fsync(directory.get()) == 0;
}

}  // namespace

RevocationFile::RevocationFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key)
    : path_(absolute(directory / fmt::format("revocations-{}.txt", compute_key_fingerprint(publisher_public_key)))),
      publisher_public_key_(publisher_public_key) {}

RevocationFile::~RevocationFile() {
  if (!thread_.joinable()) return;
  loop_.post_task([this] {
    write_pending_lines();
    loop_.request_stop();
  });
  thread_.join();
}

std::vector<Revocation> RevocationFile::load_revocations() {
  std::ifstream file(path_);
  if (!file.is_open() && errno == ENOENT) return {};
  SignatureCache cache;
  std::vector<Revocation> revocations;
  absl::flat_hash_set<std::uint64_t> hashes;
  int damaged_count = 0;
  for (std::string line; std::getline(file, line);) {
    absl::StripAsciiWhitespace(&line);
    const auto revocation = decode_revocation(view_bytes(absl::HexStringToBytes(line)));
    if (line.empty() || (revocation && hashes.contains(revocation->compute_hash()))) continue;
    if (revocation && verify_record(*revocation, Verifier(publisher_public_key_, &cache))) {
      hashes.insert(revocations.emplace_back(*revocation).compute_hash());
    } else {
      ++damaged_count;
    }
  }
  if (!file.eof()) throw UserError("--state-directory: cannot read {}: {}", path_.string(), format_errno());
  if (damaged_count > 0) log_warning("ignored {} damaged lines of {}", damaged_count, path_.string());
  return revocations;
}

void RevocationFile::save_revocation(const Revocation& revocation) {
  if (!thread_.joinable()) thread_ = std::thread([this] { loop_.run_until_stopped(); });
  loop_.post_task([this, line = format_hex(encode_revocation(revocation)) + '\n'] {
    pending_lines_ += line;
    if (!has_failed_) timer_.set_deadline(kDistantPast);
  });
}

void RevocationFile::write_pending_lines() {
  if (pending_lines_.empty()) return;
  // The first newline ends a line that a crash has left incomplete.
  if (append_durably(path_, '\n' + pending_lines_)) {
    saved_count_ += std::ranges::count(std::exchange(pending_lines_, {}), '\n');
    has_failed_ = false;
    return;
  }
  if (!std::exchange(has_failed_, true)) {
    log_error("cannot save revocations to {}: {}; expected a writable --state-directory; retrying", path_.string(),
              format_errno());
  }
  timer_.set_deadline(read_clock() + kRetryInterval);
}

}  // namespace braidcast
