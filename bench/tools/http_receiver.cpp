// Reads http_origin's stripes and writes their chunks, unordered, to standard output. Each line of standard input names
// the origin that becomes the standby, with open connections; the previous standby takes over at the first missing
// chunk.
#include <unistd.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>
#include <iostream>
#include <limits>
#include <thread>
#include <utility>

#include "support/command.h"
#include "support/sockets.h"
#include "support/test_stream.h"

namespace braidcast::bench {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;

constexpr std::size_t kReadSize = 1 << 16;

void receive_stripe(const std::string& host, int port, int stripe, const std::shared_future<void>& activation,
                    std::atomic<std::int64_t>& next_chunk_index) try {
  boost::asio::io_context context;
  tcp::socket socket(context);
  const tcp::endpoint origin(boost::asio::ip::make_address(host), static_cast<std::uint16_t>(port));
  for (boost::system::error_code error; socket.connect(origin, error); socket.close()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  const auto send_request = [&](const std::string& path) {
    http::request<http::empty_body> request(http::verb::get, path, 11);
    request.set(http::field::host, host);
    http::write(socket, request);
  };
  boost::beast::flat_buffer buffer;
  buffer.reserve(kReadSize);
  send_request("/ready");
  http::response<http::empty_body> ready_response;
  http::read(socket, buffer, ready_response);
  activation.wait();

  std::vector<std::uint8_t> pending;
  auto write_chunks = [&](std::uint64_t, boost::beast::string_view data, boost::system::error_code&) {
    pending.insert(pending.end(), data.begin(), data.end());
    for (; pending.size() >= kChunkSize; pending.erase(pending.begin(), pending.begin() + kChunkSize)) {
      write_atomically(STDOUT_FILENO, std::span(pending).first(kChunkSize));
      next_chunk_index = identify_packet(std::span(pending).first(kTsPacketSize)).value_or(0) / kTsPacketsPerChunk + 1;
    }
    return data.size();
  };
  http::response_parser<http::empty_body> parser;
  parser.body_limit(std::numeric_limits<std::uint64_t>::max());
  parser.on_chunk_body(write_chunks);
  send_request("/stream/" + std::to_string(stripe) + "/" + std::to_string(next_chunk_index));
  http::read(socket, buffer, parser);
} catch (const boost::system::system_error&) {
  return;  // The origin has failed.
}

}  // namespace
}  // namespace braidcast::bench

using namespace braidcast::bench;

int main(int argc, char** argv) {
  int port = 0;
  int stripe_count = 1;
  const auto run = [&] {
    std::vector<std::atomic<std::int64_t>> next_chunk_indexes(stripe_count);
    std::vector<std::jthread> threads;
    std::promise<void> standby_activation;
    for (std::string host; std::getline(std::cin, host);) {
      std::exchange(standby_activation, {}).set_value();
      const std::shared_future<void> activation = standby_activation.get_future().share();
      for (int stripe = 0; stripe < stripe_count; ++stripe) {
        threads.emplace_back(receive_stripe, host, port, stripe, activation, std::ref(next_chunk_indexes[stripe]));
      }
    }
  };
  return run_command(argc, argv, "Receives the test stream from http_origin.",
                     {{"--port", &port, "Port of every origin"}, {"--connections", &stripe_count, "Connections"}}, run);
}
