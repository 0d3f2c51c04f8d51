#include <gmock/gmock.h>

#include "common/error.h"
#include "media/input.h"
#include "media/sources/srt_settings.h"

namespace braidcast {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(InputUrlTest, AcceptsTheFormsThatOtherToolsUse) {
  const InputUrl url = parse_input_url(" SRT://[::1]:9000/?Mode=listener&streamid=#!::r=a/b\r\n").value();
  EXPECT_EQ(url.scheme, "srt");
  EXPECT_EQ(url.resolve_address().format_address(), "[::1]:9000");
  EXPECT_EQ(url.find_option("mode"), "listener");
  EXPECT_EQ(url.find_option("streamid"), "#!::r=a/b");
  EXPECT_EQ(parse_input_url("udp://@:5000").value().host, "0.0.0.0");
  EXPECT_EQ(parse_input_url("udp://@239.1.1.1:5000").value().host, "239.1.1.1");
  EXPECT_THAT(parse_input_url("udp://[2001:db8::9]@[ff3e::1]:5000").value().options.at("source"),
              HasSubstr("2001:db8::9"));
  EXPECT_FALSE(parse_input_url("recordings/udp://match.ts"));
}

TEST(SrtSettingsTest, AcceptsACallerThatSendsAtLeastTheConfiguredKeys) {
  const std::tuple<std::string, std::string, bool> cases[] = {{"", "any", true},
                                                              {"match", "match", true},
                                                              {"match", "match2", false},
                                                              {"match", "", false},
                                                              {"a+b%", "a+b%", true},
                                                              {"a%2Fb", "a%2Fb", true},
                                                              {"%23!::r=match", "#!::r=match", true},
                                                              {"#!::r=match", "%23%21%3A%3Ar%3Dmatch", true},
                                                              {"#!::r=match,u=a", "#!::u=a,m=publish,r=match", true},
                                                              {"#!::r=match,u=a", "#!::r=match", false},
                                                              {"#!::r=match", "#!::r=match2", false},
                                                              {"#!::r=match", "r=match", false}};
  for (const auto& [configured, sent, is_accepted] : cases) {
    const SrtSettings settings = parse_srt_settings(parse_input_url("srt://:9?streamid=" + configured).value());
    EXPECT_EQ(settings.accepts_stream_id(sent), is_accepted) << configured << " and " << sent;
  }
}

TEST(InputTest, NamesTheCauseOfABadLocationAndNoSecret) {
  const std::pair<std::string, std::string> cases[] = {
      {"/nonexistent/match.ts", "No such file"},
      {"/", "is a directory"},
      {"rtsp://127.0.0.1/live/secret", "ffmpeg -i URL"},
      {"rtmp://127.0.0.1/secret", "expected /APP/STREAM_KEY"},
      {"rtmp://127.0.0.1:0/live/secret", "a port from 1"},
      {"udp://127.0.0.1", "HOST:PORT"},
      {"udp://127.0.0.1:70000", "1 to 65535"},
      {"udp://127.0.0.1:9?ttl=1", "unknown option \"ttl\""},
      {"srt://127.0.0.1:9?passphrase=secret", "passphrase of 6 characters; expected 10 to 79"},
      {"srt://127.0.0.1:9?passphrase=secret_secret&mode=rendezvous", "listener or caller"},
      {"udp://127.0.0.2@127.0.0.1:9", "a unicast source and a multicast group"},
      {"srt://127.0.0.1:9?latency=200000", "use latency_ms"},
      {"srt://127.0.0.1:9?latency_ms=soon", "latency_ms=\"soon\""}};
  for (const auto& entry : cases) {
    EXPECT_THAT(
        [&] {
          Input(
              entry.first, [] { return TimePoint{}; }, [](const InputEvent&) {});
        },
        testing::ThrowsMessage<UserError>(AllOf(HasSubstr(entry.second), Not(HasSubstr("secret")))));
  }
}

}  // namespace
}  // namespace braidcast
