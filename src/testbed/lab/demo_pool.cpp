#include "testbed/lab/demo_pool.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include "runtime/udp/udp_socket.h"
#include "testbed/report/file_io.h"

namespace braidcast {
namespace {

constexpr Duration kRestartDelay = 8s;
// Below the stream's rate, so that no seeder can carry it alone.
constexpr const char* kUploadCapMbps = "3";
constexpr std::array<const char*, DemoPool::kSeederCount> kSeederLinks{
    "loss_percent=0,rtt_ms=20",  "loss_percent=0.5,rtt_ms=40", "loss_percent=1,rtt_ms=60",
    "loss_percent=2,rtt_ms=30",  "loss_percent=2,rtt_ms=120",  "loss_percent=3,rtt_ms=80",
    "loss_percent=5,rtt_ms=100", "loss_percent=8,rtt_ms=160"};
// About 4 Mbit/s with a keyframe every second, at a preset that a 2-core machine encodes in real time.
constexpr const char* kEncoderArguments =
    "-nostdin -loglevel error -re -f lavfi -i testsrc2=size=1280x720:rate=30 -f lavfi -i "
    "sine=frequency=220:beep_factor=4 "
    "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 30 -b:v 3600k -maxrate 3600k -bufsize 1800k "
    "-c:a aac -b:a 96k -f mpegts -";
// Small, since every seeder fetches each stream. The parameters are the picture's source and the tone's frequency.
constexpr const char* kNamedEncoderArguments =
    "-nostdin -loglevel error -re -f lavfi -i {}=size=640x360:rate=25 -f lavfi -i sine=frequency={}:beep_factor=2 "
    "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 25 -b:v 250k -maxrate 250k -bufsize 250k "
    "-c:a aac -b:a 96k -f mpegts -";
constexpr std::array kNamedPictureSources{"testsrc", "testsrc2"};

}  // namespace

MemoryFile::MemoryFile(std::string_view content)
    : descriptor_(check_system_call(memfd_create("braidcast", MFD_CLOEXEC), "memfd_create")) {
  std::filesystem::permissions(get_path(), std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  write_file(get_path(), content);
}

std::string MemoryFile::get_path() const { return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_.get()); }

DemoPool::DemoPool(const PublisherKey& key, const std::string& input_location)
    : seeder_key_file_(format_key(derive_seeder_key(key))),
      null_device_(check_system_call(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null")) {
  std::array<Endpoint, kNamedPictureSources.size()> named_endpoints;
  {
    // All are open at once, so that their ports differ.
    std::vector<UdpSocket> probes;
    const auto find_free_endpoint = [&] {
      return probes.emplace_back(SocketConfig{Endpoint::from_ipv4(0x7F000001, 0)}).get_local_endpoint();
    };
    publisher_endpoint_ = find_free_endpoint();
    for (Endpoint& endpoint : named_endpoints) endpoint = find_free_endpoint();
    for (DemoSeederProcess& seeder : seeders_) seeder.endpoint = find_free_endpoint();
  }
  const bool has_encoder = input_location.empty();
  start_stream(format_key(key), has_encoder ? kEncoderArguments : "",
               {"--listen", format_endpoint(publisher_endpoint_), "--input", has_encoder ? "-" : input_location});
  std::string seeder_list;
  for (std::size_t index = 0; index < kSeederCount; ++index) {
    start_seeder(index);
    seeder_list += (index == 0 ? "" : ",") + format_endpoint(get_endpoint(index));
  }
  for (std::size_t index = 0; has_encoder && index < named_endpoints.size(); ++index) {
    const StreamCertificate certificate{
        .name = fmt::format("league/match{}", index + 2), .id = index + 1, .issue_unix_ms = 1};
    start_stream(format_key(issue_stream_key(key, certificate)),
                 fmt::format(kNamedEncoderArguments, kNamedPictureSources.at(index), 330 + 110 * index),
                 {"--listen", format_endpoint(named_endpoints.at(index)), "--seeders", seeder_list, "--input", "-"});
  }
}

void DemoPool::start_stream(const std::string& key, const std::string& encoder_arguments,
                            std::vector<std::string> publisher_arguments) {
  DemoStream& stream = streams_.emplace_back(key);
  const Pipe media_pipe = create_pipe();
  if (!encoder_arguments.empty()) {
    stream.encoder.emplace(
        "ffmpeg", absl::StrSplit(encoder_arguments, ' '),
        ChildProcess::StandardStreams{null_device_.get(), media_pipe.write_end.get(), log_file_.get_descriptor()});
  }
  publisher_arguments.insert(publisher_arguments.begin(), {"publish", "--key", stream.key_file.get_path()});
  stream.publisher.emplace(kOwnExecutable, publisher_arguments,
                           ChildProcess::StandardStreams{stream.encoder ? media_pipe.read_end.get() : -1,
                                                         null_device_.get(), log_file_.get_descriptor()});
}

void DemoPool::start_seeder(std::size_t seeder_index) {
  DemoSeederProcess& seeder = seeders_[seeder_index];
  seeder.process.emplace(
      kOwnExecutable,
      std::vector<std::string>{"seed", "--key", seeder_key_file_.get_path(), "--publisher",
                               format_endpoint(publisher_endpoint_), "--listen", format_endpoint(seeder.endpoint),
                               "--websocket-listen", format_endpoint(seeder.endpoint), "--upload-cap-mbps",
                               kUploadCapMbps, "--emulate-link", kSeederLinks[seeder_index]},
      ChildProcess::StandardStreams{null_device_.get(), null_device_.get(), null_device_.get()});
  seeder.is_running = true;
}

std::vector<std::string> DemoPool::update_seeders(TimePoint now) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < kSeederCount; ++index) {
    DemoSeederProcess& seeder = seeders_[index];
    const bool is_kill_requested = seeder.is_kill_requested.exchange(false);
    if (!seeder.process) {
      if (now < seeder.restart_time) continue;
      start_seeder(index);
      lines.push_back(fmt::format("restarted seeder {}", format_endpoint(seeder.endpoint)));
    } else if (const std::optional<int> status = seeder.process->poll_status(); status || is_kill_requested) {
      lines.push_back(status
                          ? fmt::format("seeder {} {}", format_endpoint(seeder.endpoint), format_wait_status(*status))
                          : fmt::format("killed seeder {}", format_endpoint(seeder.endpoint)));
      seeder.process.reset();
      seeder.is_running = false;
      seeder.restart_time = now + kRestartDelay;
    }
  }
  return lines;
}

std::optional<std::string> DemoPool::poll_failure() {
  for (DemoStream& stream : streams_) {
    for (std::optional<ChildProcess>* process : {&stream.encoder, &stream.publisher}) {
      if (const int status = process->has_value() ? (*process)->poll_status().value_or(0) : 0; status != 0) {
        return fmt::format("{}the {} {}\n", read_file(log_file_.get_path()),
                           process == &stream.encoder ? "encoder" : "publisher", format_wait_status(status));
      }
    }
  }
  return std::nullopt;
}

}  // namespace braidcast
