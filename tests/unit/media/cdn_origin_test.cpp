#include "media/cdn_origin.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "http_client.h"
#include "player_segments.h"
#include "protocol/cdn_access.h"

namespace braidcast {
namespace {

const std::string kOldSecret = "0123456789abcdef";
const std::string kNewSecret = "fedcba9876543210";

class CdnOriginTest : public testing::Test {
 protected:
  [[nodiscard]] ClientResponse fetch_path(const std::string& path, const std::string& secret = kNewSecret) const {
    return fetch_response(origin.get_playlist_url(),
                          {path, {{"Host", "live.example.com"}, {"X-Origin-Secret", secret}}});
  }

  // Returns the path of a listed media segment.
  std::string write_groups(int count, bool ends_stream = false) {
    for (PlayerSegment segment = make_segment({1}); count > 0; --count, segment.position += 1s) {
      segment.group = advance_group(segment.group, true, false);
      segment.flags.is_end_of_stream = ends_stream && count == 1;
      origin.write_segment(segment, now);
    }
    const std::string playlist = fetch_path("/stream.m3u8").body;
    const std::size_t offset = playlist.find("hls/");
    return '/' + playlist.substr(offset, playlist.find('\n', offset) - offset);
  }

  std::atomic<TimePoint> now;
  CdnOrigin origin{{"127.0.0.1", 0, {kOldSecret, kNewSecret}, [this] { return now.load(); }}};
};

TEST_F(CdnOriginTest, ServesOnlyHlsAndOnlyWithASecret) {
  for (const std::string& path : {std::string("/stream.m3u8"), write_groups(8)}) {
    EXPECT_EQ(fetch_path(path, kOldSecret).status, 200);
    EXPECT_EQ(fetch_path(path).get_header_value("Access-Control-Allow-Origin"), "*");
    EXPECT_EQ(fetch_path(path, "").status, 403);
    EXPECT_EQ(fetch_path(path, kNewSecret + "0").status, 403);
    EXPECT_EQ(fetch_path(path, "").get_header_value("Cache-Control"), "no-store");
  }
  for (const char* path : {"/", "/stream.ts", "/statistics.json"}) EXPECT_EQ(fetch_path(path).status, 404);
}

TEST_F(CdnOriginTest, AllowsCachingOfEverythingButErrors) {
  EXPECT_EQ(fetch_path("/stream.m3u8").status, 503);
  EXPECT_EQ(fetch_path("/hls/1.ts").get_header_value("Cache-Control"), "no-store");
  const std::string path = write_groups(8);
  EXPECT_THAT(path, testing::MatchesRegex("/hls/1[0-9]{20}[.]ts"));
  EXPECT_EQ(fetch_path("/stream.m3u8").get_header_value("Cache-Control"), "public, max-age=1");
  EXPECT_EQ(fetch_path(path).get_header_value("Cache-Control"), "public, max-age=120, immutable");
}

TEST_F(CdnOriginTest, RefusesAStalePlaylistUnlessTheStreamHasEnded) {
  write_groups(8);
  now = now.load() + 1600ms;
  EXPECT_EQ(fetch_path("/stream.m3u8").status, 503);
  write_groups(8, true);
  origin.end_stream();
  now = now.load() + 1600ms;
  EXPECT_THAT(fetch_path("/stream.m3u8").body, testing::EndsWith("#EXT-X-ENDLIST\n"));
}

TEST(CdnOriginStreamsTest, ServesEachStreamOnlyInItsDirectory) {
  CdnOrigin origin({"127.0.0.1", 0, {kNewSecret}, [] { return TimePoint{}; }, {}, {"league"}});
  const ViewerToken token = issue_viewer_token(PublisherKey{}, 1, 0, {"cup"});
  origin.set_token(token);
  const auto fetch_path = [&](const std::string& path) {
    return fetch_response(origin.get_playlist_url(), {path, {{"Host", "cdn.test"}, {"X-Origin-Secret", kNewSecret}}});
  };
  std::map<std::string, std::string> media_paths;
  for (const std::string name : {"league/a", "league/a/hls"}) {
    PlayerSegment segment = make_segment({static_cast<std::uint8_t>(name.size())});
    for (; segment.position < 8s; segment.position += 1s) {
      segment.group = advance_group(segment.group, true, false);
      origin.write_segment(segment, {}, name);
    }
    const std::string playlist = fetch_path('/' + name + "/stream.m3u8").body;
    const std::size_t offset = playlist.find("hls/");
    ASSERT_NE(offset, std::string::npos) << name;
    media_paths[name] = playlist.substr(offset, playlist.find('\n', offset) - offset);
    EXPECT_EQ(fetch_path('/' + name + '/' + media_paths[name]).status, 200);
  }
  EXPECT_EQ(fetch_path("/league/a/" + media_paths["league/a/hls"]).status, 404);
  EXPECT_EQ(fetch_path("/league/later/stream.m3u8").status, 503);
  EXPECT_THAT(fetch_path("/league/later/stream.m3u8").body, testing::EndsWith("\nLive streams:\n"));
  EXPECT_THAT(fetch_path("/league/stream.m3u8").body, testing::EndsWith("\nLive streams: league/a league/a/hls\n"));
  origin.end_stream("league/a/hls");
  EXPECT_THAT(fetch_path("/league/stream.m3u8").body, testing::EndsWith("\nLive streams: league/a\n"));
  for (const char* path : {"/stream.m3u8", "//stream.m3u8", "/cup/stream.m3u8", "/league/b/../a/stream.m3u8"})
    EXPECT_EQ(fetch_path(path).status, 404) << path;
  EXPECT_THAT(fetch_path("/access?credential=00").body, testing::HasSubstr("directory is missing"));
  EXPECT_EQ(fetch_path("/access?credential=00&directory=/cup/").status, 403);
  EXPECT_EQ(fetch_path("/access?credential=00&directory=/league/a/").status, 401);
  // The origin's token covers only `cup`.
  const std::string credential = format_cdn_credential({derive_cdn_credential(token.credential, 1)});
  EXPECT_EQ(fetch_path("/access?directory=/league/a/&credential=" + credential).status, 403);
  origin.remove_stream("league/a");
  EXPECT_EQ(fetch_path("/league/a/" + media_paths["league/a"]).status, 404);
}

TEST(CdnOriginStreamsTest, DirectoryAboveTheServedStreamsListsThem) {
  CdnOrigin origin({"127.0.0.1", 0, {kNewSecret}, [] { return TimePoint{}; }, {}, {"league/a", "league/b"}});
  const auto fetch_path = [&](const std::string& path) {
    return fetch_response(origin.get_playlist_url(), {path, {{"Host", "cdn.test"}, {"X-Origin-Secret", kNewSecret}}});
  };
  PlayerSegment segment = make_segment({1});
  for (; segment.position < 8s; segment.position += 1s) {
    segment.group = advance_group(segment.group, true, false);
    origin.write_segment(segment, {}, "league/b");
  }
  EXPECT_THAT(fetch_path("/league/stream.m3u8").body, testing::EndsWith("\nLive streams: league/b\n"));
  EXPECT_EQ(fetch_path("/access?credential=00&directory=/league/").status, 401);
  for (const char* path : {"/stream.m3u8", "/leag/stream.m3u8", "/league/c/stream.m3u8"})
    EXPECT_EQ(fetch_path(path).status, 404) << path;
}

TEST(CdnSecretsTest, AcceptsFilesAsEditorsSaveThemAndRefusesWeakSecrets) {
  EXPECT_THAT(parse_cdn_secrets("\xEF\xBB\xBF" + kOldSecret + " \r\n\r\n\t" + kNewSecret),
              testing::ElementsAre(kOldSecret, kNewSecret));
  for (const char* text : {"", " \n", "short", "0123456789 abcdef"}) EXPECT_THROW(parse_cdn_secrets(text), UserError);
}

}  // namespace
}  // namespace braidcast
