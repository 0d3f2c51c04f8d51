#include "runtime/revocation/revocation_file.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <map>

#include "common/error.h"
#include "runtime/logging/log.h"
#include "runtime/revocation/revocation_checkpoint.h"
#include "runtime/revocation/revocation_lines.h"
#include "runtime/storage/directory_sync.h"

namespace braidcast {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kRetryInterval = 1s;  // Each failed attempt can lengthen the file.
constexpr std::size_t kSignatureDigitCount = 2 * sizeof(Signature);
// Starts a file whose checkpoint was created before it. Version 0.2.0 wrote one newline there, and can read both.
constexpr std::string_view kFileStart = "\n\n";

struct IncompleteLine {
  std::size_t size = 0;
  std::string marker;         // Empty if the line has zeros.
  bool is_rewritten = false;  // The next line has all of its revocation, or `marker` follows.
};

IncompleteLine make_incomplete_line(const std::string& text) {
  return {text.size(), text.find('\0') == std::string::npos ? format_repair_marker(text) : ""};
}

// Returns whether `text` is the marker of any of the earlier `lines`, which then count as rewritten.
bool apply_marker(const std::string& text, std::span<IncompleteLine> lines) {
  if (text.size() != kRepairMarkerSize) return false;
  bool is_marker = false;
  for (IncompleteLine& line : lines) {
    if (line.marker == text) is_marker = line.is_rewritten = true;
  }
  return is_marker;
}

[[noreturn]] void throw_damage_error(const std::filesystem::path& path, const std::string& line) {
  constexpr std::size_t kQuotedSize = 16;
  throw UserError(
      "--state-directory: the line of {} that ends with \"{}\" is damaged, so revoked tokens could play; expected "
      "a signed revocation as hex digits in ASCII or UTF-8; restore the file, or remove it if another server has "
      "an intact one",
      path.string(), absl::CHexEscape(line.substr(line.size() - std::min(line.size(), kQuotedSize))));
}

std::string get_signature_digits(const std::string& line) { return line.substr(line.size() - kSignatureDigitCount); }

// Throws unless each of `line_ends` is the end of the line of one of `revocations`.
void require_whole_lines(const std::filesystem::path& path, std::multimap<std::string, std::string> line_ends,
                         const std::vector<RevocationPointer>& revocations) {
  for (auto revocation = revocations.begin(); revocation != revocations.end() && !line_ends.empty(); ++revocation)
    line_ends.erase(get_signature_digits(format_revocation_line(**revocation)));
  if (!line_ends.empty()) throw_damage_error(path, line_ends.begin()->second);
}

// For a file whose last line is incomplete, which only the checkpoint can show to be an interrupted write.
void require_checkpoint(const std::filesystem::path& path) {
  std::string start(kFileStart.size(), '\0');
  std::ifstream(path).read(start.data(), std::ssize(start));
  if (start != kFileStart || has_checkpoint(path)) return;
  throw UserError(
      "--state-directory: {} ends within a line and has no checkpoint, so it may be cut off, and revoked tokens could "
      "play; restore the file, remove it if another server has an intact one, or write 0 to {} if it is an intact "
      "backup",
      path.string(), get_checkpoint_path(path).string());
}

// For a file with fewer revocations than `checkpoint`. Throws unless interrupted writes explain `incomplete_lines`.
void require_earlier_copy(const std::filesystem::path& path, const RevocationCheckpoint& checkpoint,
                          std::size_t revocation_count, std::span<const IncompleteLine> incomplete_lines) {
  const auto is_interrupted_write = [&](const IncompleteLine& line) {
    const auto entry = checkpoint.required_counts.find(line.size);
    return entry == checkpoint.required_counts.end() ? line.is_rewritten : revocation_count >= entry->second;
  };
  if (std::ranges::all_of(incomplete_lines, is_interrupted_write)) return;
  throw UserError(
      "--state-directory: {} is cut off or damaged, so revoked tokens could play; it has {} of the {} revocations "
      "that {} records; restore the file, remove it if another server has an intact one, or write 0 to the checkpoint "
      "if it is an intact backup",
      path.string(), revocation_count, checkpoint.revocation_count, get_checkpoint_path(path).string());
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
  std::vector<IncompleteLine> incomplete_lines;
  std::string previous_text;
  bool has_incomplete_end = false;
  std::map<std::string, std::string> unrepaired_lines;  // By repair marker.
  // The same for zeros that no whole line follows, which are an interrupted write.
  std::map<std::string, std::string> last_zeroed_lines;
  absl::flat_hash_set<std::string> repair_markers;
  // By signature. A copy of a backup leaves one if it overwrites what a server has appended meanwhile.
  std::multimap<std::string, std::string> line_ends;
  const auto parse_line = [&](const std::string& text) {
    if (apply_marker(text, incomplete_lines)) {
      has_incomplete_end = false;
      return;
    }
    const std::string line = text.substr(0, text.find('\0'));
    const auto revocation = parse_revocation_line(line);
    if (revocation) unrepaired_lines.merge(last_zeroed_lines);
    const bool has_zeros = line.size() < text.size();
    if (has_incomplete_end && revocation) incomplete_lines.back().is_rewritten = is_start_of_line(previous_text, line);
    has_incomplete_end = has_zeros || !revocation;
    if (has_incomplete_end) incomplete_lines.push_back(make_incomplete_line(text));
    previous_text = text;
    if (has_zeros) last_zeroed_lines.emplace(format_repair_marker(text), text);
    if (has_zeros && !text.ends_with('\0')) unrepaired_lines.merge(last_zeroed_lines);
    if (revocation && hashes.contains(revocation->compute_hash())) return;
    if (revocation && verify_record(*revocation, Verifier(publisher_public_key_, &cache))) {
      hashes.insert(revocation->compute_hash());
      revocations.push_back(std::make_shared<const Revocation>(*revocation));
    } else if (!is_interrupted_line(line, Verifier(publisher_public_key_, &cache))) {
      if (text.size() < kSignatureDigitCount || line.size() < text.size()) throw_damage_error(path_, text);
      line_ends.emplace(get_signature_digits(text), text);
    } else if (text.size() == kRepairMarkerSize) {
      repair_markers.insert(text);
      has_incomplete_end = !unrepaired_lines.contains(text) && !last_zeroed_lines.contains(text);
    } else {
      ++truncated_count;
    }
  };
  // First, because another process may append and then raise it.
  const RevocationCheckpoint checkpoint = read_checkpoint(path_);
  try {
    read_revocation_lines(path_, /*cached_size=*/INT64_MAX, parse_line);
  } catch (const std::system_error& error) {
    throw UserError("--state-directory: cannot read {}: {}", path_.string(), error.code().message());
  }
  require_whole_lines(path_, std::move(line_ends), revocations);
  for (const auto& [marker, line] : unrepaired_lines) {
    if (!repair_markers.contains(marker)) throw_damage_error(path_, line);
  }
  if (has_incomplete_end) require_checkpoint(path_);
  if (revocations.size() < checkpoint.revocation_count) {
    require_earlier_copy(path_, checkpoint, revocations.size(), incomplete_lines);
    log_warning("{} has {} of the {} revocations that were saved in it; expected the others from the pool",
                path_.string(), revocations.size(), checkpoint.revocation_count);
    write_checkpoint(path_, {revocations.size(), checkpoint.required_counts});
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
      change_.wait_for(lock, stop, has_failed ? kRetryInterval : kCheckInterval,
                       [&] { return !has_failed && requested_sync_ > finished_sync_; });
      is_last_pass = stop.stop_requested();
      sync_number = requested_sync_;
      for (const RevocationPointer& revocation : new_revocations_) entries_.push_back({revocation});
      new_revocations_.clear();
      lock.unlock();

      for (; hashed_count < entries_.size(); ++hashed_count)
        entries_[hashed_count].line_hash =
            std::hash<std::string>{}(format_revocation_line(*entries_[hashed_count].revocation));
      // Written lines are read back in the same pass, since a later revocation would pass for an unreadable one.
      unverified_version_.reset();
      if (entries_.empty() || complete_file() || (unverified_version_ && complete_file())) finished_sync_ = sync_number;
      has_failed = false;
    } catch (const std::exception& error) {
      durable_count_ = 0;
      durable_version_ = {};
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
  std::vector<std::string> repair_markers;
  if (durable_count_ == 0) {
    std::vector<IncompleteLine> incomplete_lines;
    const bool has_grown = version.inode == durable_version_.inode && version.size > durable_version_.size;
    absl::flat_hash_set<std::size_t> unknown_hashes;
    std::ptrdiff_t inner_marker_count = 0;
    std::string new_incomplete_line;
    std::map<std::string, std::size_t> new_sizes_by_marker;
    read_revocation_lines(path_, has_grown ? durable_version_.size : 0, [&](const std::string& line) {
      line_hashes.insert(std::hash<std::string>{}(line));
      if (line.find('\0') != std::string::npos) repair_markers.push_back(format_repair_marker(line));
      const std::string previous_line = std::exchange(new_incomplete_line, {});
      if (has_whole_line_size(line)) {
        unknown_hashes.insert(std::hash<std::string>{}(line));
        inner_marker_count = std::ssize(repair_markers);
        if (is_start_of_line(previous_line, line)) max_required_counts_[previous_line.size()] = unknown_hashes.size();
      } else if (apply_marker(line, incomplete_lines)) {
        if (const auto size = new_sizes_by_marker.extract(line))
          max_required_counts_[size.mapped()] = unknown_hashes.size();
      } else {
        incomplete_lines.push_back(make_incomplete_line(line));
        if (!max_required_counts_.try_emplace(line.size(), SIZE_MAX).second) return;
        new_incomplete_line = line;
        new_sizes_by_marker.emplace(incomplete_lines.back().marker, line.size());
      }
    });
    for (const Entry& entry : entries_) unknown_hashes.erase(entry.line_hash);
    // Zeros or a cut in a file with other revocations may have removed further ones.
    if (!unknown_hashes.empty()) {
      repair_markers.erase(repair_markers.begin(), repair_markers.begin() + inner_marker_count);
      incomplete_lines.clear();
    }
    pending_markers_.clear();
    for (const IncompleteLine& line : incomplete_lines) {
      if (!line.is_rewritten && !line.marker.empty()) pending_markers_.insert(line.marker);
    }
  }
  const std::span pending_entries = std::span(entries_).subspan(durable_count_);
  std::string text;
  for (Entry& entry : pending_entries) {
    entry.needs_write |= !line_hashes.contains(entry.line_hash);
    if (!entry.needs_write) continue;
    // The newline ends a line that a crash has left incomplete.
    if (text.empty()) text = version.size == 0 ? kFileStart : "\n";
    text += format_revocation_line(*entry.revocation) + '\n';
  }
  if (std::exchange(unverified_version_, {}) == version && !text.empty())
    throw std::system_error(EIO, std::generic_category(), "read of the written lines");
  // They go first, so that an interrupted write leaves no unmarked zeros. The checkpoint shows lines that it omits.
  for (const std::string& marker : repair_markers) {
    if (!line_hashes.contains(std::hash<std::string>{}(marker))) text.insert(0, '\n' + marker + '\n');
  }
  // These go last, so they show any server that the file has all that was saved in it.
  if (!text.empty() && !pending_markers_.empty() && entries_.size() >= read_checkpoint(path_).revocation_count) {
    for (const std::string& marker : std::exchange(pending_markers_, {})) text += marker + '\n';
  }

  create_directories(path_.parent_path());
  create_checkpoint(path_);
  const int flags = text.empty() ? O_RDONLY : O_WRONLY | O_CREAT | O_APPEND;
  const FileDescriptor file(check_system_call(open(path_.c_str(), flags | O_CLOEXEC, 0644), "open"));
  // The rest of a short write must not follow, since another process may have appended. Another write gets the cause.
  if (!text.empty() && write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    check_system_call(static_cast<int>(write(file.get(), "\n", 1)), "write");
    return false;
  }
  const FileVersion written_version = read_file_version();
  check_system_call(fsync(file.get()), "fsync");
  for (Entry& entry : pending_entries) entry.needs_write = false;
  if (durable_count_ == 0) {
    sync_parent_directories(path_);
    // The text may share a block with a write that has failed, so the next call reads it back.
    if (!text.empty()) {
      unverified_version_ = written_version;
      return false;
    }
  }
  if (written_version.size != version.size + std::ssize(text)) return false;
  durable_version_ = written_version;
  durable_count_ = entries_.size();
  RevocationCheckpoint checkpoint = read_checkpoint(path_);
  for (const auto& [size, max_count] : max_required_counts_)
    checkpoint.required_counts.try_emplace(size, std::min(max_count, checkpoint.revocation_count));
  checkpoint.revocation_count = std::max(checkpoint.revocation_count, durable_count_);
  write_checkpoint(path_, checkpoint);
  return true;
}

RevocationFile::FileVersion RevocationFile::read_file_version() const {
  struct stat status {};
  if (stat(path_.c_str(), &status) != 0) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec * 1s + std::chrono::nanoseconds{status.st_ctim.tv_nsec}};
}

}  // namespace braidcast
