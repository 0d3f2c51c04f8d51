#include "testbed/lab/records_file.h"

#include <zstd.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "common/error.h"
#include "testbed/lab/record_columns.h"
#include "testbed/report/file_io.h"

namespace braidcast {
namespace {

constexpr std::string_view kExtension = ".records";
// Change it with any serialized type.
constexpr std::string_view kSignature = "braidcast records 7\n";
// A file is rewritten every second while the machine is under load, and then once more.
constexpr int kInterimCompressionLevel = 3;
constexpr int kFinalCompressionLevel = 19;
// About 5 million viewers, far more than one machine hosts.
constexpr std::size_t kMaxUncompressedSize = std::size_t{1} << 32;
constexpr std::size_t kMaxCompressionRatio =
    ZSTD_BLOCKSIZE_MAX / 4;  // The smallest block that is not empty has 4 bytes.

}  // namespace

std::filesystem::path get_records_path(const std::filesystem::path& directory, int host_index) {
  return directory / fmt::format("host-{}{}", host_index, kExtension);
}

std::vector<std::filesystem::path> find_records_files(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::recursive_directory_iterator entries(directory, error);
  if (error) throw UserError("cannot read directory {}: {}", directory.string(), error.message());
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::directory_entry& entry : entries) {
    if (entry.path().extension() == kExtension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

void write_records_file(const std::filesystem::path& path, HostRecords records) {
  records.plan.hosts.clear();
  records.columns = extract_columns(records.records.viewers);
  const std::string plain = serialize_message(records);
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel,
                         records.is_complete ? kFinalCompressionLevel : kInterimCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string compressed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), compressed.data(), compressed.size(), plain.data(), plain.size());
  if (ZSTD_isError(size) != 0) throw UserError("cannot compress {}: {}", path.string(), ZSTD_getErrorName(size));

  const std::filesystem::path temporary_path = path.string() + ".new";
  write_file(temporary_path, std::string(kSignature).append(compressed, 0, size));
  std::filesystem::rename(temporary_path, path);
}

HostRecords read_records_file(const std::filesystem::path& path) {
  const std::string content = read_file(path);
  if (!content.starts_with(kSignature)) throw UserError("{} is not a records file of this version", path.string());
  const std::string_view compressed = std::string_view(content).substr(kSignature.size());
  const std::size_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  std::string plain(size <= std::min(kMaxUncompressedSize, compressed.size() * kMaxCompressionRatio) ? size : 0, '\0');
  if (ZSTD_decompress(plain.data(), plain.size(), compressed.data(), compressed.size()) != size || plain.empty()) {
    throw UserError("{} is truncated or damaged", path.string());
  }
  auto records = deserialize_message<HostRecords>(plain);
  restore_columns(std::exchange(records.columns, {}), records.records.viewers);
  return records;
}

}  // namespace braidcast
