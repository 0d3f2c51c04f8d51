// The best case for HTTP: one endless response per connection, so no request costs a round trip. The stream is cut into
// blocks, each sent when its ingest ends, and connection `stripe` of `stripe_count` gets that slice of every block.
#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <regex>
#include <thread>

#include "support/clock.h"
#include "support/command.h"
#include "support/sockets.h"
#include "support/test_stream.h"

namespace braidcast::bench {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;

constexpr int kUnsentLimit = 1 << 16;  // Keeps a backlog in this process, where it can still be dropped.

struct Config {
  std::string host;
  int port = 0;
  Schedule schedule;
  int block_chunk_count = kChunksPerSegment;
  int stripe_count = 1;
  double live_delay_s = 4;
};

[[noreturn]] void send_stripe(const Config& config, int stripe, std::int64_t first_chunk_index, tcp::socket& socket) {
  for (std::int64_t block = first_chunk_index / config.block_chunk_count;; ++block) {
    const std::int64_t first_index = block * config.block_chunk_count;
    const std::int64_t end_index = first_index + config.block_chunk_count;
    const double deadline_s =
        config.schedule.get_chunk_time_s(first_index - first_index % kChunksPerSegment) + config.live_delay_s;
    if (get_time_s() > deadline_s) continue;
    sleep_until_s(config.schedule.get_chunk_time_s(end_index - 1));
    std::string data;
    for (std::int64_t index = std::max(first_index, first_chunk_index); index < end_index; ++index) {
      if (index % config.stripe_count != stripe) continue;
      const Chunk chunk = make_chunk(index);
      data.append(chunk.begin(), chunk.end());
    }
    if (!data.empty()) boost::asio::write(socket, http::make_chunk(boost::asio::buffer(data)));
  }
}

// Any other path than a stripe's gets an empty response, with which a client opens its connection in advance.
void serve_connection(const Config& config, tcp::socket socket) try {
  socket.set_option(tcp::no_delay(true));
  set_socket_option(socket.native_handle(), SOL_TCP, TCP_NOTSENT_LOWAT, kUnsentLimit);
  const std::regex stripe_path(R"(/stream/(\d+)/(\d+))");
  for (boost::beast::flat_buffer buffer;;) {
    http::request<http::empty_body> request;
    http::read(socket, buffer, request);
    const std::string path(request.target());
    std::smatch match;
    http::response<http::empty_body> response(http::status::ok, 11);
    response.content_length(0);
    if (std::regex_match(path, match, stripe_path)) response.chunked(true);
    http::response_serializer<http::empty_body> serializer(response);
    http::write_header(socket, serializer);
    if (!match.empty()) send_stripe(config, std::stoi(match[1]), std::stoll(match[2]), socket);
  }
} catch (const boost::system::system_error&) {
  return;  // The client has disconnected.
}

[[noreturn]] void serve_stream(const Config& config) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context,
                         {boost::asio::ip::make_address(config.host), static_cast<std::uint16_t>(config.port)});
  while (true) std::thread(serve_connection, config, acceptor.accept()).detach();
}

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  Config config;
  return run_command(argc, argv, "Serves the test stream at /stream/STRIPE/FIRST_CHUNK_INDEX.",
                     {{"--host", &config.host, "Address to listen on"},
                      {"--port", &config.port, "Port to listen on"},
                      {"--start-s", &config.schedule.start_s, "Monotonic time of the first byte"},
                      {"--block-chunks", &config.block_chunk_count, "1,316-byte chunks per block; a divisor of 380"},
                      {"--connections", &config.stripe_count, "Connections per viewer"},
                      {"--live-delay-s", &config.live_delay_s, "Blocks past this deadline are dropped"}},
                     [&] { serve_stream(config); });
}
