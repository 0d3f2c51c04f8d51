#include "../serve/server_fixture.h"
#include "fetch/client_connection.h"

namespace braidcast {
namespace {

class AudienceCountTest : public testing::Test, public ServerHarness {};

TEST_F(AudienceCountTest, CountsEachSegmentOnceDespiteLostAndDuplicatedRequests) {
  TestClient client = make_client();
  perform_handshake(client);
  ClientConnection connection({.nonce = client.nonce, .connection_id = client.id},
                              derive_credential(derive_seeder_key(kPublisherKey), client.claims));
  for (int index = 0; index < 600; ++index) {
    Request request{.report = {.played_count = 2, .skipped_count = 1}};
    connection.send_request(now, request, *this);
    const Bytes message = sent.back().message;
    for (int count = 0; count < index % 3; ++count) deliver_datagram(client.endpoint, message);
    advance_time(100ms);
  }
  EXPECT_EQ(server.get_statistics().reported_played_count, 1200);
  EXPECT_EQ(server.get_statistics().reported_skipped_count, 600);
}

}  // namespace
}  // namespace braidcast
