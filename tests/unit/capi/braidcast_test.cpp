#include <braidcast.h>
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <mutex>
#include <thread>

#include "runtime/address/stream_link.h"
#include "runtime/udp/udp_socket.h"
#include "support/sample_segment.h"

static std::mutex name_server_mutex;

// Replaces the C library's function in this executable. A lookup of "stalled.test" waits for the mutex, and fails.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  if (host == nullptr || std::string_view(host) != "stalled.test") {
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, results);
  }
  const std::lock_guard lock(name_server_mutex);
  return EAI_AGAIN;
}

namespace braidcast {
namespace {

using testing::HasSubstr;
using ViewerPointer = std::unique_ptr<BraidcastViewer, decltype(&braidcast_close_viewer)>;

class CApiTest : public testing::Test {
 protected:
  static ViewerPointer open_viewer(const char* text, int live_delay_ms = 0) {
    return {braidcast_open_viewer(text, live_delay_ms), braidcast_close_viewer};
  }

  static const BraidcastEvent& read_after_logs(const ViewerPointer& viewer, int timeout_ms) {
    const BraidcastEvent* event = braidcast_read_event(viewer.get(), timeout_ms);
    while (event->type == BRAIDCAST_EVENT_LOG) event = braidcast_read_event(viewer.get(), timeout_ms);
    return *event;
  }

  static std::string read_error(const ViewerPointer& viewer) {
    EXPECT_EQ(read_after_logs(viewer, -1).type, BRAIDCAST_EVENT_ERROR);
    return read_after_logs(viewer, 0).message;
  }

  UdpSocket silent_seeder{{.local_endpoint = Endpoint::from_ipv4(0x7F000001, 0)}};
  ViewerToken token = issue_viewer_token(sample::kPublisherKey, 1, 0);
  std::string link = format_stream_link({{format_endpoint(silent_seeder.get_local_endpoint())}, token});
};

TEST_F(CApiTest, InvalidArgumentsNameTheCause) {
  EXPECT_THAT(read_error(open_viewer(nullptr)), HasSubstr("empty"));
  EXPECT_THAT(read_error(open_viewer(format_key(token).c_str())), HasSubstr("without seeders"));
  EXPECT_THAT(read_error(open_viewer(link.substr(0, link.size() - 1).c_str())), HasSubstr("truncated"));
  EXPECT_THAT(read_error(open_viewer(link.c_str(), 5)), HasSubstr("live_delay_ms is 5"));
}

TEST_F(CApiTest, StopFromAnotherThreadEndsABlockedRead) {
  const ViewerPointer viewer = open_viewer(link.c_str());
  EXPECT_EQ(read_after_logs(viewer, 50).type, BRAIDCAST_EVENT_TIMEOUT);
  const std::jthread stopper([&] { braidcast_stop_viewer(viewer.get()); });
  EXPECT_EQ(read_after_logs(viewer, -1).type, BRAIDCAST_EVENT_END);
  EXPECT_EQ(read_after_logs(viewer, 0).type, BRAIDCAST_EVENT_END);
}

TEST_F(CApiTest, StopEndsAReadDuringANameLookup) {
  ViewerPointer viewer{nullptr, braidcast_close_viewer};
  const std::lock_guard lock(name_server_mutex);
  viewer = open_viewer(format_stream_link({{"stalled.test:7000"}, token}).c_str());
  braidcast_stop_viewer(viewer.get());
  EXPECT_EQ(read_after_logs(viewer, 30'000).type, BRAIDCAST_EVENT_END);
}

TEST_F(CApiTest, ClosesWithoutARead) {
  for (int iteration = 0; iteration < 20; ++iteration) EXPECT_NE(open_viewer(link.c_str()), nullptr);
  braidcast_close_viewer(nullptr);
}

}  // namespace
}  // namespace braidcast
