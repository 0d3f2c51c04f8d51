#include "runtime/revocation/revocation_lines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "protocol/wire.h"

namespace braidcast {
namespace {

constexpr std::size_t kCertificateDigitCount = 2 * (sizeof(PublicKey) + sizeof(Signature));
constexpr std::size_t kHeaderDigitCount = kCertificateDigitCount + 2;
constexpr std::size_t kTokenDigitCount = 2 * sizeof(std::uint64_t);
constexpr std::size_t kBlockSize = 4096;
constexpr std::size_t kSectorSize = 512;

struct alignas(kBlockSize) DirectReadBuffer : std::array<char, 64 * kBlockSize> {};

// Returns how many bytes it has read. With `is_direct`, a block that the disk cannot read is taken as zeros.
std::int64_t read_blocks(int descriptor, std::int64_t offset, bool is_direct, DirectReadBuffer& buffer) {
  // A file system without direct I/O refuses the flag.
  if (is_direct) std::ignore = fcntl(descriptor, F_SETFL, O_DIRECT);
  for (const std::size_t size : {buffer.size(), kBlockSize}) {
    const auto result = static_cast<int>(pread(descriptor, buffer.data(), size, offset));
    if (result >= 0 || errno != EIO || !is_direct) return check_system_call(result, "read");
  }
  std::fill_n(buffer.begin(), kBlockSize, '\0');
  return kBlockSize;
}

constexpr std::size_t compute_line_size(std::size_t token_count) {
  return kHeaderDigitCount + token_count * kTokenDigitCount + 2 * sizeof(Signature);
}

// Requires the header's digits.
std::size_t read_line_size(const std::string& line) {
  return compute_line_size(std::stoul(line.substr(kCertificateDigitCount, 2), nullptr, 16));
}

}  // namespace

bool has_whole_line_size(const std::string& line) {
  return line.size() >= kHeaderDigitCount && std::ranges::all_of(line, absl::ascii_isxdigit) &&
         line.size() == read_line_size(line);
}

std::string format_revocation_line(const Revocation& revocation) { return format_hex(encode_revocation(revocation)); }

std::optional<Revocation> parse_revocation_line(const std::string& line) {
  if (line.size() % 2 != 0 || !std::ranges::all_of(line, absl::ascii_isxdigit)) return std::nullopt;
  return decode_revocation(view_bytes(absl::HexStringToBytes(line)));
}

bool is_interrupted_line(const std::string& line, const Verifier& verifier) {
  if (!std::ranges::all_of(line, absl::ascii_isxdigit)) return false;
  if (line.size() < kHeaderDigitCount) return true;
  const std::size_t whole_size = read_line_size(line);
  if (line.size() >= whole_size) return false;
  const std::size_t missing_count = whole_size - line.size();
  const auto padded = parse_revocation_line(line + std::string(missing_count, '0'));
  if (!padded || !verify_record(padded->certificate, verifier)) return false;

  const auto is_valid = [&](const std::string& candidate) {
    const auto revocation = parse_revocation_line(candidate);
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

bool is_start_of_line(const std::string& start, const std::string& line) {
  return start.size() > kHeaderDigitCount && line.starts_with(start);
}

std::string format_repair_marker(const std::string& incomplete_line) {
  return format_hex(compute_sha256(view_bytes(incomplete_line)));
}

void read_revocation_lines(const std::filesystem::path& path, std::int64_t cached_size,
                           const std::function<void(const std::string&)>& handle_line) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return;
  const FileDescriptor file(check_system_call(descriptor, "open"));
  std::string line;
  const auto finish_line = [&] {
    if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    // A power loss can leave zeros instead of the end of a write. A whole sector of them may be damage.
    const std::size_t text_size = line.find_last_not_of('\0') + 1;
    const bool has_short_zero_run = text_size < line.size() && line.size() - text_size < kSectorSize;
    if (has_short_zero_run) line.erase(text_size);
    if (!line.empty()) handle_line(line);
    if (has_short_zero_run) handle_line("");
    line.clear();
  };
  const auto buffer = std::make_unique<DirectReadBuffer>();
  const std::int64_t file_size = lseek(file.get(), 0, SEEK_END);
  check_system_call(file_size < 0 ? -1 : 0, "lseek");
  for (std::int64_t offset = 0, size = 1; size > 0 && offset < std::max<std::int64_t>(file_size, 1); offset += size) {
    size = read_blocks(file.get(), offset, offset + std::ssize(*buffer) > cached_size, *buffer);
    for (const char character : std::string_view(buffer->data(), size)) {
      if (absl::ascii_isspace(character)) {
        finish_line();
      } else {
        line += character;
      }
    }
  }
  finish_line();
}

}  // namespace braidcast
