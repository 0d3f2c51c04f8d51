#include "runtime/http/http_server.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/syscall.h>

#include <thread>

#include "common/file_descriptor.h"

static std::atomic<int> pending_accept_error;

// Replaces the C library's function in this executable.
extern "C" int accept4(int socket, sockaddr* address, socklen_t* size, int flags) {
  errno = pending_accept_error.exchange(0);
  return errno != 0 ? -1 : static_cast<int>(syscall(SYS_accept4, socket, address, size, flags));
}

namespace braidcast {
namespace {

using testing::EndsWith;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  static constexpr int kMaxConnectionCount = 8;

  // `host` is the last byte of the client's loopback address.
  [[nodiscard]] FileDescriptor send_text(const std::string& text, int host = 1,
                                         FileDescriptor client = FileDescriptor(socket(AF_INET, SOCK_STREAM,
                                                                                       0))) const {
    const sockaddr_in source{AF_INET, 0, {htonl(INADDR_LOOPBACK - 1 + host)}};
    const sockaddr_in address{AF_INET, htons(server->get_port()), {htonl(INADDR_LOOPBACK)}};
    check_system_call(bind(client.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)), "bind");
    check_system_call(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "connect");
    send(client.get(), text.data(), text.size(), MSG_NOSIGNAL);
    return client;
  }

  static std::string read_text(const FileDescriptor& client, std::size_t max_size = 1 << 16) {
    std::string text(max_size, '\0');
    text.resize(std::max<ssize_t>(recv(client.get(), text.data(), max_size, MSG_WAITALL), 0));
    return text;
  }

  static HttpResponse handle_request(const HttpRequest& request) {
    if (request.path == "/wait") return {.poll_response = [] { return std::nullopt; }};
    return make_http_response("text/plain", std::string(request.path == "/large" ? 1 << 20 : 0, ' ') + request.path +
                                                request.get_parameter("name"));
  }

  std::optional<HttpServer> server{
      std::in_place, HttpServer::Config{"--http", "127.0.0.1", 0, kMaxConnectionCount, 4096}, handle_request};
  std::vector<FileDescriptor> clients;
};

TEST_F(HttpServerTest, RefusesAHeaderSectionAboveTheLimit) {
  std::string request = "GET / HTTP/1.0\r\n";
  while (request.size() < 33 << 10) request += "a: b\r\n";
  EXPECT_THAT(read_text(send_text(request + "\r\n")), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, IncompleteRequestsDisplaceNeitherADownloadNorAnotherAddress) {
  const FileDescriptor download = send_text("GET /large HTTP/1.0\r\n\r\n");
  ASSERT_EQ(read_text(download, 4), "HTTP");
  const FileDescriptor other = send_text("GET /other HTTP/1.0\r\n", 2);
  for (int index = 0; index < 10 * kMaxConnectionCount; ++index) clients.push_back(send_text("GET / HTTP/1.1\r\nA: "));
  EXPECT_THAT(read_text(send_text("GET /new HTTP/1.0\r\n\r\n")), EndsWith("/new"));
  send(other.get(), "\r\n", 2, MSG_NOSIGNAL);
  EXPECT_THAT(read_text(other), EndsWith("/other"));
  EXPECT_TRUE(read_text(download, 2 << 20).ends_with("/large"));
}

TEST_F(HttpServerTest, EndsAWaitingRequestWhoseClientHasClosed) {
  const FileDescriptor client = send_text("GET /wait HTTP/1.0\r\n\r\n");
  shutdown(client.get(), SHUT_WR);
  pollfd request{.fd = client.get(), .events = POLLRDHUP};
  EXPECT_EQ(poll(&request, 1, 25'000), 1);
}

TEST_F(HttpServerTest, StalledDownloadsDoNotExcludeANewClient) {
  for (int index = 0; index < 2 * kMaxConnectionCount; ++index) {
    ASSERT_EQ(read_text(clients.emplace_back(send_text("GET /large HTTP/1.0\r\n\r\n")), 4), "HTTP");
  }
  EXPECT_THAT(read_text(send_text("GET /new HTTP/1.0\r\n\r\n")), EndsWith("/new"));
}

TEST_F(HttpServerTest, ShutdownClosesAConnectionWhoseRequestKeepsArriving) {
  const FileDescriptor client = send_text("GET / HTTP/1.1\r\nA: ");
  ASSERT_THAT(read_text(send_text("GET / HTTP/1.0\r\n\r\n")), StartsWith("HTTP/1.1 200"));
  std::jthread sender([&] {
    int count = 0;
    for (; count < 500 && send(client.get(), "a", 1, MSG_NOSIGNAL) == 1; ++count) std::this_thread::sleep_for(10ms);
    EXPECT_LT(count, 500);
  });
  server.reset();
}

TEST_F(HttpServerTest, AcceptsAgainAfterAnError) {
  for (const int error : {ENFILE, ECONNABORTED, ENOMEM}) {
    pending_accept_error = error;
    for (int index = 0; index < 2; ++index)
      EXPECT_THAT(read_text(send_text("GET /a HTTP/1.0\r\n\r\n")), EndsWith("/a"));
    EXPECT_EQ(pending_accept_error, 0);
  }
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsOfAClientThatHasClosedItsSide) {
  const FileDescriptor client =
      send_text("GET /a HTTP/1.1\r\nHost: a\r\n\r\nGET /b?other=1&name=x%2Cy HTTP/1.1\r\nHost: a\r\n\r\n");
  shutdown(client.get(), SHUT_WR);
  EXPECT_THAT(read_text(client), AllOf(testing::HasSubstr("\r\n\r\n/aHTTP/1.1 200"), EndsWith("\r\n\r\n/bx,y")));
}

}  // namespace
}  // namespace braidcast
