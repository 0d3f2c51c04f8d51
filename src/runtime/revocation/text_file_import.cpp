// The file has one revocation per line, in hex digits. Version 0.3.0 also wrote these:
// - A repair marker, the SHA-256 of an incomplete line, once it had appended every revocation that the file lacked.
// - A hidden checkpoint file: the count of saved revocations, and `SIZE:COUNT` for each incomplete line of SIZE bytes,
//   which is an interrupted write in a file with at least COUNT revocations.
#include "runtime/revocation/text_file_import.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <fstream>
#include <iomanip>
#include <map>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "protocol/wire.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr std::size_t kSignatureDigitCount = 2 * sizeof(Signature);
constexpr std::size_t kCertificateDigitCount = 2 * sizeof(PublicKey) + kSignatureDigitCount;
constexpr std::size_t kHeaderDigitCount = kCertificateDigitCount + 2;
constexpr std::size_t kTokenDigitCount = 2 * sizeof(std::uint64_t);
constexpr std::size_t kSectorSize = 512;
constexpr int kMaxLineSize = 1 << 29;  // Zeros in place of the largest file fit.

// A line that is not exactly one valid revocation.
struct IrregularLine {
  std::string text;
  bool is_rewritten = false;  // The next line has all of its revocation.
  bool has_marker = false;
  bool is_inner = false;  // A revocation follows anywhere.

  [[nodiscard]] bool is_repaired() const { return is_rewritten || has_marker; }
};

struct Checkpoint {
  std::size_t revocation_count = 0;
  std::map<std::size_t, std::size_t> required_counts;  // By line size.
};

constexpr std::size_t compute_line_size(std::size_t token_count) {
  return kHeaderDigitCount + token_count * kTokenDigitCount + kSignatureDigitCount;
}

std::string format_repair_marker(const std::string& line) { return format_hex(compute_sha256(view_bytes(line))); }

std::optional<Revocation> parse_line(const std::string& line) {
  if (line.size() % 2 != 0 || !std::ranges::all_of(line, absl::ascii_isxdigit)) return std::nullopt;
  return decode_revocation(view_bytes(absl::HexStringToBytes(line)));
}

// Whether `line` can be the start of a valid one. It cannot if its signature shows that it is a whole line with a wrong
// token count, or with up to two digits deleted.
bool is_interrupted_line(const std::string& line, const Verifier& verifier) {
  if (!std::ranges::all_of(line, absl::ascii_isxdigit)) return false;
  if (line.size() < kHeaderDigitCount) return true;
  const std::size_t whole_size = compute_line_size(std::stoul(line.substr(kCertificateDigitCount, 2), nullptr, 16));
  if (line.size() >= whole_size) return false;
  const std::size_t missing_count = whole_size - line.size();
  const auto padded = parse_line(line + std::string(missing_count, '0'));
  if (!padded || !verify_record(padded->certificate, verifier)) return false;

  const auto is_valid = [&](const std::string& candidate) {
    const auto revocation = parse_line(candidate);
    return revocation && verify_record(*revocation, verifier);
  };
  if (missing_count <= 2) {
    for (int ending = 0; ending < 1 << 4 * missing_count; ++ending) {
      if (is_valid(fmt::format("{}{:0{}x}", line, ending, missing_count))) return true;
    }
    return false;
  }
  if (line.size() <= compute_line_size(0)) return true;
  const std::size_t token_count = (line.size() - compute_line_size(0) + kTokenDigitCount / 2) / kTokenDigitCount;
  const std::size_t body_size = compute_line_size(token_count) - kHeaderDigitCount;
  return !is_valid(fmt::format("{}{:02x}{}", line.substr(0, kCertificateDigitCount), token_count,
                               line.substr(line.size() - body_size)));
}

std::optional<Checkpoint> read_checkpoint(const std::filesystem::path& path) {
  std::ifstream stream(path);
  Checkpoint checkpoint;
  if (!(stream >> checkpoint.revocation_count)) return std::nullopt;
  for (std::size_t size = 0, count = 0; stream >> size && stream.get() == ':' && stream >> count;)
    checkpoint.required_counts.emplace(size, count);
  return checkpoint;
}

class TextFileReader {
 public:
  TextFileReader(std::filesystem::path path, const Verifier& verifier, RevocationsByHash& revocations)
      : path_(std::move(path)), verifier_(verifier), revocations_(revocations) {}

  void add_line(const std::string& text) {
    if (apply_repair_marker(text)) return;
    const std::optional<Revocation> revocation = parse_line(text.substr(0, text.find('\0')));
    const bool is_valid = revocation && add_revocation(*revocation);
    if (is_valid && !lines_.empty() && !lines_.back().is_inner) {
      // The digits of the header are common to many lines.
      lines_.back().is_rewritten =
          lines_.back().text.size() > kHeaderDigitCount && text.starts_with(lines_.back().text);
      for (auto line = lines_.rbegin(); line != lines_.rend() && !line->is_inner; ++line) line->is_inner = true;
    }
    if (is_valid && text.find('\0') == std::string::npos) return;
    line_indexes_by_marker_.emplace(format_repair_marker(text), lines_.size());
    lines_.push_back({text});
  }

  // Throws unless the irregular lines can have lost nothing that was confirmed.
  void check_completeness(bool requires_checkpoint) {
    std::erase_if(lines_, [this](const IrregularLine& line) { return is_end_of_whole_line(line.text); });
    for (const IrregularLine& line : lines_) {
      if (is_damaged(line)) throw_damage_error(line.text);
    }
    check_against_checkpoint(requires_checkpoint);
    if (const auto count = std::ranges::count(lines_, false, &IrregularLine::is_repaired); count > 0) {
      log_warning(
          "ignored {} incomplete lines of {}; an interrupted write leaves such a line, but so does a truncation, and "
          "then only other servers have the revocations after it",
          count, path_.string());
    }
  }

 private:
  bool add_revocation(const Revocation& revocation) {
    const std::uint64_t hash = revocation.compute_hash();
    if (!revocations_.contains(hash)) {
      if (!verify_record(revocation, verifier_)) return false;
      revocations_.emplace(hash, std::make_shared<const Revocation>(revocation));
    }
    signatures_.insert(format_hex(revocations_.at(hash)->signature));
    return true;
  }

  // Returns whether `text` is the marker of any earlier line.
  bool apply_repair_marker(const std::string& text) {
    const auto [first, last] = line_indexes_by_marker_.equal_range(text);
    for (auto entry = first; entry != last; ++entry) lines_[entry->second].has_marker = true;
    if (first == last) return false;
    // Version 0.3.0 took the marker of zeros for an incomplete line, and later marked that too.
    line_indexes_by_marker_.emplace(format_repair_marker(text), first->second);
    return true;
  }

  // The copy of a backup leaves one if it overwrites the start of what a server has appended meanwhile.
  [[nodiscard]] bool is_end_of_whole_line(const std::string& text) const {
    return text.size() >= kSignatureDigitCount && text.find('\0') == std::string::npos &&
           signatures_.contains(text.substr(text.size() - kSignatureDigitCount));
  }

  // Zeros are an interrupted write only at the end of the file.
  [[nodiscard]] bool is_damaged(const IrregularLine& line) const {
    const std::string digits = line.text.substr(0, line.text.find('\0'));
    if (digits != line.text && !line.has_marker && (line.is_inner || !line.text.ends_with('\0'))) return true;
    return !is_end_of_whole_line(digits) && !is_interrupted_line(digits, verifier_);
  }

  void check_against_checkpoint(bool requires_checkpoint) const {
    const std::filesystem::path checkpoint_path = path_.parent_path() / ('.' + path_.stem().string() + ".checkpoint");
    const std::optional<Checkpoint> checkpoint = read_checkpoint(checkpoint_path);
    const auto is_truncation = [&](const IrregularLine& line) {
      if (!checkpoint) return requires_checkpoint && !line.is_inner && !line.has_marker;
      if (signatures_.size() >= checkpoint->revocation_count) return false;
      const auto entry = checkpoint->required_counts.find(line.text.size());
      return entry == checkpoint->required_counts.end() ? !line.is_repaired() : signatures_.size() < entry->second;
    };
    if (std::ranges::none_of(lines_, is_truncation)) return;
    throw UserError(
        "--state-directory: {} has an incomplete line and {}, so it may be cut off, and revoked tokens could play; "
        "restore the file, remove it if another server has an intact one, or write 0 to {} if it is an intact backup",
        path_.string(),
        checkpoint ? fmt::format("{} of {} saved revocations", signatures_.size(), checkpoint->revocation_count)
                   : "no checkpoint",
        checkpoint_path.string());
  }

  [[noreturn]] void throw_damage_error(const std::string& line) const {
    constexpr std::size_t kQuotedSize = 16;
    throw UserError(
        "--state-directory: the line of {} that ends with \"{}\" is damaged, so revoked tokens could play; expected "
        "a signed revocation as hex digits in ASCII or UTF-8; restore the file, or remove it if another server has "
        "an intact one",
        path_.string(), absl::CHexEscape(line.substr(line.size() - std::min(line.size(), kQuotedSize))));
  }

  std::filesystem::path path_;
  const Verifier& verifier_;
  RevocationsByHash& revocations_;
  absl::flat_hash_set<std::string> signatures_;  // Of each revocation in the file, in hex digits.
  std::vector<IrregularLine> lines_;
  std::multimap<std::string, std::size_t> line_indexes_by_marker_;
};

}  // namespace

void import_text_file(const std::filesystem::path& path, const Verifier& verifier, RevocationsByHash& revocations) {
  std::ifstream file(path, std::ios::binary);
  if (!file.is_open() && errno == ENOENT) return;
  // Version 0.3.0 created the checkpoint first, and marked that with a second newline.
  const bool requires_checkpoint = file.peek() == '\n' && file.ignore().peek() == '\n';
  TextFileReader reader(path, verifier, revocations);
  for (std::string line; file >> std::setw(kMaxLineSize) >> line;) {
    if (line.size() == kMaxLineSize)
      throw UserError("--state-directory: {} has a line of {} bytes or more", path.string(), kMaxLineSize);
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    // Markers and checkpoints take less than a sector of zeros at the end of a line for a separate, empty line.
    const std::size_t text_size = line.find_last_not_of('\0') + 1;
    const bool has_short_zero_run = text_size < line.size() && line.size() - text_size < kSectorSize;
    if (has_short_zero_run) line.erase(text_size);
    if (!line.empty()) reader.add_line(line);
    if (has_short_zero_run) reader.add_line("");
  }
  if (!file.eof()) throw UserError("--state-directory: cannot read {}: {}", path.string(), format_errno());
  reader.check_completeness(requires_checkpoint);
}

}  // namespace braidcast
