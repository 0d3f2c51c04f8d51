#include "runtime/storage/commit_file.h"

#include <absl/strings/escaping.h>

#include <fstream>
#include <iomanip>

#include "protocol/messages.h"
#include "protocol/wire.h"
#include "runtime/logging/log.h"

namespace braidcast {
namespace {

constexpr std::string_view kFormat = "braidcast-commits-4";
constexpr int kMaxLineSize = 4096;

std::optional<Commit> parse_commit(const std::string& line, const Verifier& verifier, bool includes_other_streams) {
  std::string bytes;
  if (!absl::Base64Unescape(line, &bytes)) return std::nullopt;
  WireReader reader(view_bytes(bytes));
  const Commit commit = reader.read_commit();
  const bool is_exempt = includes_other_streams && commit.descriptor.stream != verifier.get_stream();
  return reader.is_complete() && (is_exempt || verify_record(commit, verifier)) ? std::optional(commit) : std::nullopt;
}

}  // namespace

std::vector<Commit> CommitFile::load_commits(bool includes_other_streams) const {
  std::ifstream stream(file_.get_path());
  if (!stream.is_open() && errno == ENOENT) return {};
  std::vector<Commit> commits;
  std::string line;
  bool is_intact = stream >> std::setw(kMaxLineSize) >> line && line.ends_with(kFormat);
  while (stream >> std::setw(kMaxLineSize) >> line) {
    const std::optional<Commit> commit = parse_commit(line, verifier_, includes_other_streams);
    if (commit) commits.push_back(*commit);
    is_intact &= commit.has_value();
  }
  if (!is_intact) {
    log_warning("ignoring damaged lines of {}; expected {} and commits that this key has signed",
                file_.get_path().string(), kFormat);
  }
  return commits;
}

void CommitFile::save_commits(std::span<const Commit> commits) {
  std::string text(kFormat);
  for (const Commit& commit : commits) {
    MessageBuffer buffer;
    WireWriter writer(buffer);
    writer.write_commit(commit);
    text += '\n' + absl::Base64Escape(std::string(writer.get_written().begin(), writer.get_written().end()));
  }
  file_.save_text(std::move(text));
}

}  // namespace braidcast
