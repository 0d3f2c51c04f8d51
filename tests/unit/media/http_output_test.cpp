#include "media/http_output.h"

#include <gmock/gmock.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "http_client.h"
#include "player_segments.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class HttpOutputTest : public testing::Test {
 protected:
  [[nodiscard]] std::string get_origin() const { return output->get_url().substr(0, output->get_url().size() - 1); }

  [[nodiscard]] ClientResponse fetch_path(const std::string& path, const HttpHeaders& headers = {}) const {
    return fetch_response(get_origin(), {path, headers});
  }

  [[nodiscard]] std::uint16_t get_port() const { return std::stoi(get_origin().substr(get_origin().rfind(':') + 1)); }

  // Returns all that the server sends until it closes the connection. Calls `handle_start` after the first bytes.
  std::string send_request(
      const std::string& request, const std::function<void()>& handle_start = [] {}) const {
    const FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{AF_INET, htons(get_port()), {htonl(INADDR_LOOPBACK)}};
    check_system_call(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                      "connect");
    check_system_call(write(connection.get(), request.data(), request.size()), "write");
    std::string response;
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = read(connection.get(), buffer.data(), buffer.size())) > 0;) {
      if (response.empty()) handle_start();
      response.append(buffer.data(), size);
    }
    return response;
  }

  // Returns once the player is connected. It reads nothing until `resumption` is set.
  std::future<Bytes> start_player(const std::string& path) {
    std::promise<void> connection;
    std::future<void> is_connected = connection.get_future();
    auto media = std::async(
        std::launch::async, [this, path, origin = get_origin(), connection = std::move(connection)]() mutable {
          const auto wait_for_resumption = [&] {
            connection.set_value();
            is_resumed.wait();
          };
          const ClientResponse response = fetch_response(
              origin, {.path = path, .headers = {{"Range", "bytes=0-"}}, .handle_header = wait_for_resumption});
          EXPECT_EQ(response.status, 200);
          return Bytes(response.body.begin(), response.body.end());
        });
    is_connected.wait();
    return media;
  }

  std::promise<void> resumption;
  std::shared_future<void> is_resumed = resumption.get_future();
  std::optional<HttpOutput> output{HttpOutputConfig{}};
  StreamBuilder builder;
};

TEST_F(HttpOutputTest, PlayerThatWaitsForTheFirstPlaylistIsNotIdle) {
  std::future<std::string> response = std::async(
      std::launch::async, [this] { return send_request("GET /stream.m3u8 HTTP/1.0\r\nHost: localhost\r\n\r\n"); });
  while (!output->has_hls_player()) std::this_thread::sleep_for(1ms);
  ASSERT_EQ(response.wait_for(3200ms), std::future_status::timeout);  // Exceeds the idle timeout.
  EXPECT_TRUE(output->write_segment(make_segment(StreamBuilder().build_second(0s, true))));
  output->end_stream();
  EXPECT_THAT(response.get(), HasSubstr("#EXT-X-ENDLIST"));
  EXPECT_TRUE(output->has_hls_player());
}

TEST_F(HttpOutputTest, StreamsToSeveralPlayersAndEndsOneAtADiscontinuity) {
  auto player = start_player("/stream.ts");
  auto page_player = start_player("/stream.ts?until=discontinuity");
  resumption.set_value();
  const Bytes first = builder.build_second(10s, true);
  const Bytes second = builder.build_second(0s, true);
  EXPECT_TRUE(output->write_segment(make_segment(first)));
  EXPECT_TRUE(output->write_segment(make_segment(second, {.starts_with_keyframe = true, .is_discontinuity = true})));
  EXPECT_EQ(page_player.get(), first);
  EXPECT_EQ(fetch_path("/hls/0.ts").body, std::string(first.begin(), first.end()));
  EXPECT_EQ(fetch_path("/hls/1.ts").status, 404);
  output.reset();
  EXPECT_EQ(player.get(), join_bytes({first, second}));
}

TEST_F(HttpOutputTest, KeepsAPausedPlayerConnected) {
  auto player = start_player("/stream.ts?until=discontinuity");
  const Bytes media(kMaxSegmentSize, 7);
  EXPECT_TRUE(output->write_segment(make_segment(media)));
  EXPECT_TRUE(output->write_segment(make_segment(media, {.is_discontinuity = true})));
  std::this_thread::sleep_for(1s);
  resumption.set_value();
  EXPECT_TRUE(player.get() == media);
}

TEST_F(HttpOutputTest, ShutsDownWithAStalledPlayer) {
  auto player = start_player("/stream.ts");
  EXPECT_TRUE(output->write_segment(make_segment(Bytes(kMaxSegmentSize))));
  output.reset();
  resumption.set_value();
  EXPECT_LT(player.get().size(), kMaxSegmentSize);
}

TEST_F(HttpOutputTest, CompletesTheResponseOfAPlayerThatIsOneSecondBehindAtShutdown) {
  auto player = start_player("/stream.ts");
  EXPECT_TRUE(output->write_segment(make_segment(Bytes(kMaxSegmentSize))));
  const std::jthread delayed_resumption([this] {
    std::this_thread::sleep_for(1s);
    resumption.set_value();
  });
  output.reset();
  EXPECT_EQ(player.get().size(), kMaxSegmentSize);
}

TEST_F(HttpOutputTest, RefusesOtherOriginsAndReboundNames) {
  EXPECT_THAT(get_origin(), testing::StartsWith("http://127.0.0.1:"));
  for (const char* path : {"/", "/stream.ts", "/stream.m3u8", "/statistics.json", "/live_player.js"}) {
    EXPECT_EQ(fetch_path(path, {{"Host", "rebound.example:8080"}}).status, 403);
    EXPECT_EQ(fetch_path(path, {{"Host", "127.0.0.1.example"}}).status, 403);
    EXPECT_EQ(fetch_path(path, {{"Origin", "http://127.0.0.1:1"}}).status, 403);
    EXPECT_EQ(fetch_path(path, {{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Dest", "video"}}).status, 403);
  }
  for (const char* host : {"LocalHost:8080", "[::1]:8080", "192.0.2.1"}) {
    EXPECT_EQ(fetch_path("/", {{"Host", host}}).status, 200);
  }
  const ClientResponse page = fetch_path("/", {{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Dest", "document"}});
  EXPECT_THAT(page.body, HasSubstr("<video"));
  EXPECT_EQ(page.get_header_value("Cross-Origin-Resource-Policy"), "same-origin");
  EXPECT_FALSE(page.has_header("Access-Control-Allow-Origin"));
}

TEST_F(HttpOutputTest, AcceptsOnlyTheConfiguredAddressOfAProxy) {
  const HttpHeaders headers{{"Origin", "https://tv.example"}};
  EXPECT_THAT(fetch_path("/main.js", headers).body, HasSubstr("--http-public-url"));
  output.emplace(HttpOutputConfig{.public_urls = {"HTTPS://TV.example:443/live/"}});
  EXPECT_EQ(fetch_path("/main.js", headers).status, 200);
  EXPECT_EQ(fetch_path("/main.js", {{"Host", "tv.example"}}).status, 200);
  EXPECT_EQ(fetch_path("/main.js", {{"Origin", "https://tv.example:8443"}}).status, 403);
  EXPECT_THROW(HttpOutput({.public_urls = {"tv.example"}}), UserError);
}

TEST_F(HttpOutputTest, EndsAnHttp10BodyByClosingTheConnection) {
  const Bytes media = builder.build_second(0s, true);
  const std::string response = send_request("GET /stream.ts HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n", [&] {
    EXPECT_TRUE(output->write_segment(make_segment(media)));
    output->end_stream();
  });
  EXPECT_THAT(response, AllOf(HasSubstr("Connection: close\r\n"), Not(HasSubstr("Transfer-Encoding")),
                              testing::EndsWith("\r\n\r\n" + std::string(media.begin(), media.end()))));
}

TEST_F(HttpOutputTest, FollowsTheRulesOfHttp11) {
  const std::string headers = "Host: localhost\r\nConnection: Close\r\n\r\n";
  EXPECT_THAT(send_request("HEAD /stream.ts HTTP/1.1\r\n" + headers),
              AllOf(StartsWith("HTTP/1.1 200"), HasSubstr(" GMT\r\n"), HasSubstr("Accept-Ranges: none"),
                    testing::EndsWith("\r\n\r\n")));
  EXPECT_THAT(send_request("GET / HTTP/1.1\r\nConnection: close\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_request("GET / HTTP/1.1\r\nHost: localhost\r\n" + headers), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_request("GET http://localhost/ HTTP/1.1\r\n" + headers), HasSubstr("<video"));
  EXPECT_THAT(send_request("GET http://other.example/ HTTP/1.1\r\n" + headers), StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(send_request("GET / HTTP/1.1\r\nRange: lines=1-2\r\n" + headers), HasSubstr("<video"));
  EXPECT_THAT(send_request("PUT / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\nGET / HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 405"), HasSubstr("Allow: GET, HEAD"), Not(HasSubstr("<video"))));
}

TEST_F(HttpOutputTest, NamesAPortInUse) {
  EXPECT_THAT([&] { HttpOutput({.port = get_port()}); },
              testing::ThrowsMessage<UserError>(HasSubstr("already in use")));
}

TEST_F(HttpOutputTest, ReportsSendersSegmentsAndTracks) {
  const Endpoint sender = Endpoint::from_ipv4(0x7F000001, 7000);
  output->update_statistics({.senders = {{.endpoint = sender, .receive_rate = DataRate::from_kbps(800), .rtt = 60ms}},
                             .segments = {{0, 400, {{sender, 400}}}, {1, 400, {{sender, 90}}}, {2, 400}}},
                            {StreamState::kNoSeeder});
  EXPECT_TRUE(output->write_segment(make_segment(builder.build_second(0s, true))));
  output->report_skip(1, "incomplete");
  const auto statistics = nlohmann::json::parse(fetch_path("/statistics.json").body);
  EXPECT_EQ(statistics["state"], "no_seeder");
  EXPECT_EQ(statistics["senders"][0]["receive_rate_kbps"], 800);
  EXPECT_EQ(statistics["segments"][0]["state"], "played");
  EXPECT_EQ(statistics["segments"][1]["skip_reason"], "incomplete");
  EXPECT_EQ(statistics["segments"][1]["received_packet_counts"]["127.0.0.1:7000"], 90);
  EXPECT_EQ(statistics["segments"][2]["state"], "pending");
  EXPECT_EQ(statistics["tracks"][1]["codec"], "H.264");
}

TEST_F(HttpOutputTest, KillsASeederOnlyInTheDemoAndFromItsOwnPage) {
  const auto post_kill = [&](int index, const std::string& origin) {
    const std::string path = fmt::format("/demo/seeders/{}/kill", index);
    return fetch_response(get_origin(), {path, {{"Origin", origin}}, boost::beast::http::verb::post}).status;
  };
  EXPECT_EQ(post_kill(1, get_origin()), 404);
  testing::MockFunction<void(std::size_t)> kill_seeder;
  EXPECT_CALL(kill_seeder, Call(1));
  output.emplace(
      HttpOutputConfig{.demo_controls = {[] { return std::vector<DemoSeeder>(2); }, kill_seeder.AsStdFunction()}});
  EXPECT_EQ(post_kill(0, "http://other.example"), 403);
  EXPECT_EQ(post_kill(2, get_origin()), 404);
  EXPECT_EQ(post_kill(1, get_origin()), 204);
}

TEST_F(HttpOutputTest, StartsAPlayerAtThePacedTimeOfItsFirstSegment) {
  PlayerSegment segment = make_segment(StreamBuilder().build_second(1s, true));
  segment.paced_time = std::chrono::steady_clock::now() + 200ms;
  const std::string response = send_request("GET /stream.ts HTTP/1.0\r\nHost: localhost\r\n\r\n", [&] {
    EXPECT_TRUE(output->write_segment(segment));
    output->end_stream();
  });
  EXPECT_GT(response.size(), segment.media->size());
  EXPECT_GE(std::chrono::steady_clock::now(), segment.paced_time);
}

}  // namespace
}  // namespace braidcast
