#include "runtime/revocation_checkpoint.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "runtime/log.h"

namespace braidcast {

std::filesystem::path get_checkpoint_path(const std::filesystem::path& revocation_path) {
  return revocation_path.parent_path() / ('.' + revocation_path.stem().string() + ".checkpoint");
}

RevocationCheckpoint read_checkpoint(const std::filesystem::path& revocation_path) {
  std::ifstream stream(get_checkpoint_path(revocation_path));
  RevocationCheckpoint checkpoint;
  if (!(stream >> checkpoint.revocation_count)) return {};
  for (std::size_t size = 0; stream >> size;) checkpoint.incomplete_line_sizes.insert(size);
  return checkpoint;
}

void write_checkpoint(const std::filesystem::path& revocation_path, const RevocationCheckpoint& checkpoint) {
  const std::filesystem::path path = get_checkpoint_path(revocation_path);
  // One write replaces the content up to "end", so neither a crash nor another process leaves a mixture.
  const std::string text =
      fmt::format("{} {} end\n", checkpoint.revocation_count, fmt::join(checkpoint.incomplete_line_sizes, " "));
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
  if (file.is_open() && pwrite(file.get(), text.data(), text.size(), 0) >= 0) return;
  const std::string cause = format_errno();
  log_warning("cannot write {}: {}; a truncation of {} would not be detected", path.string(), cause,
              revocation_path.string());
}

}  // namespace braidcast
