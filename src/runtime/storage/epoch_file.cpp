#include "runtime/storage/epoch_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <fstream>
#include <iomanip>

#include "runtime/logging/log.h"

namespace braidcast {

EpochFile::EpochFile(const std::filesystem::path& directory, const PublicKey& publisher_public_key, std::string name,
                     SegmentNumber limit)
    : limit_(limit),
      // A standby may share the file.
      file_(directory, publisher_public_key, std::move(name),
            [this](const std::string& text) { return std::stoull(text) > load_epoch(); }) {}

SegmentNumber EpochFile::load_epoch() const {
  std::ifstream file(file_.get_path());
  if (!file.is_open() && errno == ENOENT) return 0;
  std::string word;
  SegmentNumber epoch = 0;
  if (file >> std::setw(64) >> word && absl::SimpleAtoi(absl::StripPrefix(word, "\xEF\xBB\xBF"), &epoch) &&
      epoch < limit_)
    return epoch;
  log_warning("ignoring {}; expected a readable file with a segment number", file_.get_path().string());
  return 0;
}

}  // namespace braidcast
