#include "runtime/revocation/revocation_checkpoint.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

FileDescriptor open_checkpoint(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
}

}  // namespace

std::filesystem::path get_checkpoint_path(const std::filesystem::path& revocation_path) {
  return revocation_path.parent_path() / ('.' + revocation_path.stem().string() + ".checkpoint");
}

RevocationCheckpoint read_checkpoint(const std::filesystem::path& revocation_path) {
  std::ifstream stream(get_checkpoint_path(revocation_path));
  RevocationCheckpoint checkpoint;
  if (!(stream >> checkpoint.revocation_count)) return {};
  for (std::size_t size = 0, count = 0; stream >> size && stream.get() == ':' && stream >> count;)
    checkpoint.required_counts.emplace(size, count);
  return checkpoint;
}

bool has_checkpoint(const std::filesystem::path& revocation_path) {
  std::size_t revocation_count = 0;
  return static_cast<bool>(std::ifstream(get_checkpoint_path(revocation_path)) >> revocation_count);
}

void create_checkpoint(const std::filesystem::path& revocation_path) {
  if (has_checkpoint(revocation_path)) return;
  constexpr std::string_view kText = "0 end\n";
  const FileDescriptor file = open_checkpoint(get_checkpoint_path(revocation_path));
  // It must survive a power loss that interrupts the first write of the revocation file.
  if (file.is_open() && write(file.get(), kText.data(), kText.size()) > 0) fdatasync(file.get());
}

void write_checkpoint(const std::filesystem::path& revocation_path, const RevocationCheckpoint& checkpoint) {
  const std::filesystem::path path = get_checkpoint_path(revocation_path);
  // One write replaces the content up to "end", so neither a crash nor another process leaves a mixture.
  std::string text = std::to_string(checkpoint.revocation_count);
  for (const auto& [size, count] : checkpoint.required_counts) text += fmt::format(" {}:{}", size, count);
  text += " end\n";
  const FileDescriptor file = open_checkpoint(path);
  if (file.is_open() && pwrite(file.get(), text.data(), text.size(), 0) >= 0) return;
  const std::string cause = format_errno();
  log_warning("cannot write {}: {}; a truncation of {} would not be detected", path.string(), cause,
              revocation_path.string());
}

}  // namespace braidcast
