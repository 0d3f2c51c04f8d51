// The records files of `lab`: a valid file with edits, and any bytes as its decompressed content.
#include <fuzzer/FuzzedDataProvider.h>
#include <unistd.h>

#include "fuzz/fuzz_support.h"
#include "testbed/lab/records_file.h"
#include "testbed/report/file_io.h"

namespace braidcast {
namespace {

HostRecords make_sample_records() {
  HostRecords host{.is_complete = true, .processes = {{}}, .cpu_utilization = {0.5F}, .failures = {"failure"}};
  host.records.publishers.emplace_back().segments.resize(2);
  host.records.seeders.emplace_back().holdings.resize(2);
  host.records.viewers.emplace_back().skips.resize(2);
  host.records.faults.resize(1);
  host.records.contents.resize(1);
  return host;
}

std::string apply_edits(std::string bytes, FuzzedDataProvider input) {
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size());
    const std::string replacement = input.ConsumeRandomLengthString();
    bytes.replace(offset, input.ConsumeBool() ? input.ConsumeIntegral<std::uint16_t>() : replacement.size(),
                  replacement);
  }
  return bytes;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::string kContent = serialize_message(make_sample_records());
  const auto path = std::filesystem::temp_directory_path() / fmt::format("braidcast-fuzz-{}.records", getpid());
  static const std::string kFile = (write_records_file(path, make_sample_records()), read_file(path));
  write_file(path, apply_edits(kFile, {data, size}));
  bool is_accepted = false;
  ignore_user_error([&] {
    assert_invariant(serialize_message(read_records_file(path)) == kContent,
                     "an accepted file has the written records");
    is_accepted = true;
  });
  remove(path);
  assert_invariant(size > 0 || is_accepted, "the unedited file is accepted");

  ignore_user_error([&] {
    const std::string content =
        serialize_message(deserialize_message<HostRecords>(apply_edits(kContent, {data, size})));
    assert_invariant(serialize_message(deserialize_message<HostRecords>(content)) == content, "records round-trip");
  });
  return 0;
}

}  // namespace braidcast
