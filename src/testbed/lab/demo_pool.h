#pragma once

#include <array>
#include <atomic>
#include <list>

#include "common/endpoint.h"
#include "protocol/keys.h"
#include "testbed/lab/child_process.h"

namespace braidcast {

// A file in memory that child processes open by path. Nothing of it is left, however the process ends.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view content = {});

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] std::string get_path() const;

 private:
  FileDescriptor descriptor_;
};

// The demo's encoders, publishers and seeders: ordinary commands in child processes, on loopback, over emulated links.
class DemoPool {
 public:
  static constexpr std::size_t kSeederCount = 8;

  // With an empty `input_location`, ffmpeg encodes test pictures for the default stream and two named ones. Each seeder
  // accepts WebSockets on the TCP port of its endpoint. Throws UserError.
  DemoPool(const PublisherKey& key, const std::string& input_location);

  // These three may be called from any thread.
  [[nodiscard]] const Endpoint& get_endpoint(std::size_t seeder_index) const {
    return seeders_.at(seeder_index).endpoint;
  }
  [[nodiscard]] bool is_running(std::size_t seeder_index) const { return seeders_.at(seeder_index).is_running; }
  void request_kill(std::size_t seeder_index) { seeders_.at(seeder_index).is_kill_requested = true; }

  // Kills the seeders that were asked for and restarts those that are due. Returns a line about each.
  std::vector<std::string> update_seeders(TimePoint now);
  // Returns the log of the encoder and the publisher if one of them has failed.
  std::optional<std::string> poll_failure();

 private:
  struct DemoSeederProcess {
    Endpoint endpoint;
    std::optional<ChildProcess> process;
    TimePoint restart_time = kDistantPast;
    std::atomic<bool> is_running = false;
    std::atomic<bool> is_kill_requested = false;
  };

  struct DemoStream {
    explicit DemoStream(std::string_view key) : key_file(key) {}

    MemoryFile key_file;
    std::optional<ChildProcess> encoder;
    std::optional<ChildProcess> publisher;
  };

  // With `encoder_arguments`, the publisher reads ffmpeg's output.
  void start_stream(const std::string& key, const std::string& encoder_arguments,
                    std::vector<std::string> publisher_arguments);
  void start_seeder(std::size_t seeder_index);

  MemoryFile seeder_key_file_;
  MemoryFile log_file_;
  FileDescriptor null_device_;
  Endpoint publisher_endpoint_;
  std::list<DemoStream> streams_;
  std::array<DemoSeederProcess, kSeederCount> seeders_;
};

}  // namespace braidcast
