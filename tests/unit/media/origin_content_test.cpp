#include "media/outputs/origin_content.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <random>

#include "player_segments.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

using testing::EndsWith;
using testing::Optional;

class OriginContentTest : public testing::Test {
 protected:
  // Makes the next second of the stream.
  void advance_stream(bool is_keyframe = true, bool has_tables = true) {
    Bytes media = has_tables ? builder.build_tables() : Bytes{};
    append_bytes(media, builder.build_frame(now.time_since_epoch(), is_keyframe));
    const PlayerSegment previous = std::exchange(segment, make_segment(media, {is_keyframe}));
    segment.number = previous.number + 1;
    segment.position = previous.position + previous.duration;
    segment.group = advance_group(previous.group, is_keyframe, false);
    now += 1s;
  }

  void play_seconds(int count, bool ends_stream = false) {
    for (; count > 0; --count) {
      advance_stream();
      segment.flags.is_end_of_stream = ends_stream && count == 1;
      for (OriginContent& origin : origins) origin.add_segment(now, segment, now);
    }
    if (ends_stream) end_stream();
  }

  void end_stream() {
    for (OriginContent& origin : origins) origin.end_stream(now);
  }

  // Checks the playlists against each other, and their media segments against all earlier answers. Returns how many
  // origins have a playlist.
  int compare_origins() {
    std::vector<std::string> playlists;
    for (OriginContent& origin : origins) {
      if (const auto text = origin.format_playlist(now)) playlists.push_back(*text);
    }
    for (const std::string& playlist : playlists) EXPECT_EQ(playlist, playlists[0]);
    compare_media_segments();
    return std::ssize(playlists);
  }

  void compare_media_segments() {
    const std::string text =
        origins[0].format_playlist(now).value_or("") + origins[1].format_playlist(now).value_or("");
    for (const std::string& line : std::vector<std::string>(absl::StrSplit(text, '\n'))) {
      for (OriginContent& origin : origins) {
        Bytes media;
        for (const SharedBytes& piece : origin.find_media_segment(now, '/' + line)) append_bytes(media, *piece);
        EXPECT_TRUE(media.empty() || contents.emplace(line, media).first->second == media) << line;
      }
    }
  }

  std::array<OriginContent, 2> origins;
  std::map<std::string, Bytes> contents;
  StreamBuilder builder;
  PlayerSegment segment;
  TimePoint now;
};

TEST_F(OriginContentTest, OriginsAgreeThroughSkipsSparseTablesAndEnds) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int agreement_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const bool starts_stream = index % 50 == 0;
    advance_stream(starts_stream || random() % 2 == 0, index % 3 == 0 || random() % 2 == 0);
    if (starts_stream) segment.position = 0s;
    segment.flags.is_end_of_stream = index % 50 == 49;
    origins[0].add_segment(now, segment, now);
    if (random() % (segment.flags.is_end_of_stream ? 2 : 30) != 0) origins[1].add_segment(now, segment, now);
    if (segment.flags.is_end_of_stream) end_stream();
    now += 600ms;  // Until 500 ms after a segment is due, an origin takes it for late and serves the earlier playlist.
    agreement_count += compare_origins() / 2;
    now -= 600ms;
  }
  EXPECT_GT(agreement_count, 1000);
}

TEST_F(OriginContentTest, TheSidesOfASplitNameDifferentMediaDifferently) {
  play_seconds(8);
  for (int index = 0; index < 3; ++index) {
    advance_stream();
    origins[0].add_segment(now, segment, now);
    segment.media = std::make_shared<const Bytes>(builder.build_second(0s, true));
    origins[1].add_segment(now, segment, now);
    compare_media_segments();
  }
  EXPECT_EQ(contents.size(), 11);
}

TEST_F(OriginContentTest, ServesAgainAfterTheGroupNumbersHaveDecreased) {
  segment.group.number = 1000;
  play_seconds(8);
  segment.group.number = 0;
  play_seconds(8);
  EXPECT_EQ(compare_origins(), 2);
}

TEST_F(OriginContentTest, EndsThePlaylistAfterASkipOfAllOriginsNearTheEnd) {
  play_seconds(8);
  advance_stream();
  play_seconds(3, true);
  EXPECT_EQ(compare_origins(), 0);
  now += 4s;
  EXPECT_THAT(origins[0].format_playlist(now), Optional(EndsWith("#EXT-X-ENDLIST\n")));
}

// An origin that skipped cannot tell whether another one has the whole final playlist, and the previous test requires
// an answer. Its list must therefore be one that RFC 8216, Section 6.2.2 allows after the whole one.
TEST_F(OriginContentTest, FinalPlaylistAfterASkipIsASuffixOfTheWholeOne) {
  play_seconds(8);
  advance_stream();
  origins[1].add_segment(now, segment, now);
  play_seconds(3, true);
  now += 4s;
  const std::string whole_list = origins[1].format_playlist(now).value();
  const std::string short_list = origins[0].format_playlist(now).value();
  EXPECT_THAT(whole_list, EndsWith(short_list.substr(short_list.find("#EXTINF"))));
  EXPECT_THAT(whole_list, testing::HasSubstr("#EXT-X-MEDIA-SEQUENCE:6\n"));
  EXPECT_THAT(short_list, testing::HasSubstr("#EXT-X-MEDIA-SEQUENCE:10\n"));
  compare_media_segments();
}

TEST_F(OriginContentTest, BackfillGivesOneFinalPlaylistAfterSkipsOfOneOriginNearTheEnd) {
  play_seconds(8);
  std::vector<PlayerSegment> skipped_segments;
  for (const bool is_last_skip : {false, true}) {
    advance_stream();
    origins[1].add_segment(now, segment, now);
    skipped_segments.push_back(segment);
    play_seconds(2, is_last_skip);
  }
  EXPECT_FALSE(origins[1].request_backfill(now));
  for (const PlayerSegment& skipped : skipped_segments) {
    EXPECT_TRUE(origins[0].request_backfill(now));
    now += 4s;
    for (OriginContent& origin : origins) origin.confirm_end(now, now);
    EXPECT_EQ(compare_origins(), 1);
    origins[0].add_backfill_segment(now, skipped);
  }
  EXPECT_FALSE(origins[0].request_backfill(now));
  EXPECT_EQ(compare_origins(), 2);
}

TEST_F(OriginContentTest, ShortFinalPlaylistFollowsAFailedBackfill) {
  play_seconds(8);
  advance_stream();
  play_seconds(3, true);
  EXPECT_TRUE(origins[0].request_backfill(now));
  now += 16s;
  origins[0].confirm_end(now, now);
  EXPECT_FALSE(origins[0].request_backfill(now));
  EXPECT_THAT(origins[0].format_playlist(now), Optional(EndsWith("#EXT-X-ENDLIST\n")));
}

class PublisherRestartTest : public OriginContentTest {
 protected:
  // Signs the next second after `gap`. As a viewer does, the origins get nothing from a gap to the next keyframe.
  void publish_second(bool is_keyframe, Duration gap = 0s) {
    const Commit previous{.descriptor = {.position = segment.position}, .duration = 1s, .group = segment.group};
    advance_stream(is_keyframe);
    segment.position += gap;
    segment.group = compute_group_position(
        previous, {.descriptor = {.position = segment.position}, .media_size = 1, .flags = segment.flags});
    segment.follows_gap = is_skipping || gap > 0s;
    is_skipping = segment.follows_gap && !is_keyframe;
    if (is_skipping) return;
    for (OriginContent& origin : origins) origin.add_segment(now, segment, now);
  }

  bool is_skipping = false;
};

TEST_F(PublisherRestartTest, PlaylistContinuesAfterSegmentsThatNoViewerCanPlay) {
  for (const bool is_group_full : {false, true}) {
    play_seconds(8);
    publish_second(!is_group_full);
    const Bytes last_media = *segment.media;
    publish_second(false, 2s);
    publish_second(false);
    publish_second(true);
    EXPECT_EQ(compare_origins(), 2);
    EXPECT_TRUE(std::ranges::any_of(
        contents, [&](const auto& entry) { return !std::ranges::search(entry.second, last_media).empty(); }));
    publish_second(true);
    EXPECT_THAT(origins[0].format_playlist(now), Optional(testing::HasSubstr("#EXT-X-DISCONTINUITY\n")));
  }
}

TEST_F(PublisherRestartTest, PlaylistEndsAfterSegmentsThatNoViewerCanPlay) {
  play_seconds(8);
  publish_second(false, 2s);
  segment.media = std::make_shared<const Bytes>();
  segment.flags.is_end_of_stream = true;
  origins[0].add_segment(now, segment, now);
  end_stream();
  EXPECT_THAT(origins[0].format_playlist(now), Optional(EndsWith("#EXT-X-ENDLIST\n")));
}

TEST_F(PublisherRestartTest, OriginThatMissedHalfOfTheLastGroupHasNoPlaylist) {
  play_seconds(8);
  advance_stream(false);
  origins[0].add_segment(now, segment, now);
  publish_second(false, 2s);
  publish_second(true);
  EXPECT_EQ(compare_origins(), 1);
}

TEST_F(OriginContentTest, AnEarlyReleaseDoesNotAdvanceThePlaylist) {
  play_seconds(8);
  const TimePoint release_time = now;
  advance_stream();
  origins[0].add_segment(release_time, segment, now);
  EXPECT_EQ(origins[0].format_playlist(release_time), origins[1].format_playlist(release_time));
  origins[1].add_segment(now, segment, now);
  EXPECT_EQ(compare_origins(), 2);
}

TEST_F(OriginContentTest, AnEndedPlaylistExpiresWithoutContactAndWithItsMediaSegments) {
  play_seconds(3, true);
  EXPECT_EQ(compare_origins(), 2);
  now += 6s;
  origins[0].confirm_end(now, now);
  EXPECT_THAT(origins[0].format_playlist(now), Optional(EndsWith("#EXT-X-ENDLIST\n")));
  EXPECT_EQ(origins[1].format_playlist(now), std::nullopt);
  EXPECT_FALSE(origins[1].is_current(now));
  now += 43s;
  origins[0].confirm_end(now, now);
  EXPECT_EQ(origins[0].format_playlist(now), std::nullopt);
  EXPECT_TRUE(origins[0].is_current(now));
}

}  // namespace
}  // namespace braidcast
