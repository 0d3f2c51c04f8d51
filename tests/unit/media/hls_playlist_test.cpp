#include "media/outputs/hls_playlist.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "player_segments.h"

namespace braidcast {
namespace {

using testing::HasSubstr;
using testing::Optional;

class HlsPlaylistTest : public testing::Test {
 protected:
  // Publishes a segment: K starts with a keyframe, D is a K after a discontinuity, and - is neither.
  void publish_segment(char letter, Duration duration = 1s) {
    segment = make_segment({++content}, {letter != '-', letter == 'D'});
    segment.duration = duration;
    segment.commit = commit;
    position = advance_group(position, letter != '-', letter == 'D', segment.get_length());
    playlist.append_segment(segment, position, nullptr);
  }

  void publish_seconds(std::string_view letters) {
    for (const char letter : letters) publish_segment(letter);
  }

  HlsPlaylist playlist;
  PlayerSegment segment;
  GroupPosition position;
  std::optional<Commit> commit;
  std::uint8_t content = 0;
};

TEST_F(HlsPlaylistTest, ListsNothingUntilItHasOverThreeTargetDurations) {
  publish_seconds("K-K-K-");
  EXPECT_EQ(playlist.format_playlist(), std::nullopt);
  publish_seconds("K-");
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("MEDIA-SEQUENCE:1\n")));
}

TEST_F(HlsPlaylistTest, JoinsShortSegmentsToWholeGroupsOfPicturesOfUpToTheTargetDuration) {
  commit = Commit{.descriptor = {.target_duration = 250ms}};
  for (int count = 0; count < 6; ++count) {
    for (const char letter : std::string_view("K-------")) publish_segment(letter, 240ms);
    publish_segment('-', 80ms);
  }
  EXPECT_THAT(playlist.format_playlist(),
              Optional(testing::ContainsRegex("hls/5.ts\n[^\n]*\n#EXTINF:2.000,\nhls/6.ts\n$")));
  EXPECT_EQ(playlist.find_media_segment("/hls/5.ts").size(), 9U);
  for (int count = 0; count < 20; ++count) publish_segment('-', 240ms);
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("#EXTINF:2.400,\nhls/7.ts")));
}

TEST_F(HlsPlaylistTest, DatesEachMediaSegmentByTheBroadcastTimeOfItsFirstByte) {
  commit = Commit{.descriptor = {.ingest_time = StreamTime{1'800'000'000s + 257ms}}, .ingest_delay = 250ms};
  for (const char letter : std::string_view("K-D")) {
    segment = make_segment({++content}, {letter != '-', letter == 'D'});
    segment.commit = commit;
    position = advance_group(position, letter != '-', letter == 'D');
    playlist.append_segment(segment, position, nullptr);
    commit->descriptor.ingest_time += 1500ms;
  }
  playlist.end_stream();
  EXPECT_THAT(playlist.format_playlist(),
              Optional(HasSubstr("#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.007Z\n#EXTINF:2.000,\nhls/1.ts\n"
                                 "#EXT-X-DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:03.007Z\n#EXTINF")));
}

TEST_F(HlsPlaylistTest, CountsUnlistedDiscontinuitiesAndExpiresMediaSegments) {
  publish_seconds("KDKKKKKKK");
  EXPECT_THAT(playlist.format_playlist(),
              Optional(HasSubstr("MEDIA-SEQUENCE:2\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXT-X-DISCONTINUITY\n")));
  publish_seconds("K");
  EXPECT_THAT(playlist.format_playlist(),
              Optional(HasSubstr("MEDIA-SEQUENCE:3\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXTINF")));
  publish_seconds(std::string(40, 'K'));
  EXPECT_EQ(playlist.find_media_segment("/hls/2.ts").size(), 1);
  EXPECT_TRUE(playlist.find_media_segment("/hls/1.ts").empty());
}

TEST_F(HlsPlaylistTest, KeepsTheTargetDurationThroughAStallAndALongKeyframeInterval) {
  publish_segment('K', 8s);
  publish_seconds("K-----");
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("#EXTINF:2.499,\nhls/1.ts")));
  publish_seconds("--------");
  EXPECT_THAT(playlist.format_playlist(),
              Optional(HasSubstr("TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:2\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n"
                                 "#EXT-X-START:TIME-OFFSET=0\n#EXTINF:2.000,\nhls/2.ts\n")));
}

TEST_F(HlsPlaylistTest, ListsEachSegmentOfAnEncoderBurstForTwoTargetDurations) {
  HlsPlaylist late_playlist;
  segment = make_segment({1});
  StreamTime ingest_time;
  const auto publish_segments = [&](int count, Duration interval) {
    for (; count > 0; --count) {
      ++segment.number;
      segment.ingest_time = ingest_time += interval;
      position = advance_group(position, true, false);
      playlist.append_segment(segment, position, nullptr);
      if (segment.number > 12) late_playlist.append_segment(segment, position, nullptr);
    }
  };
  publish_segments(10, 1s);
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("MEDIA-SEQUENCE:3\n")));
  publish_segments(1, 25s);
  publish_segments(24, 0s);
  publish_segments(3, 1s);
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("MEDIA-SEQUENCE:10\n")));
  EXPECT_EQ(late_playlist.format_playlist(), std::nullopt);
  publish_segments(1, 1s);
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("MEDIA-SEQUENCE:32\n")));
  EXPECT_EQ(late_playlist.format_playlist(), playlist.format_playlist());
}

TEST_F(HlsPlaylistTest, StartsPlayersNearTheEndOfAnEncoderBurst) {
  segment = make_segment({1});
  for (int index = 0; index < 32; ++index) {
    ++segment.number;
    segment.ingest_time = StreamTime{index < 10 ? index * 1s : 32s};
    segment.flags.starts_with_keyframe = index % 4 == 0;
    position = advance_group(position, segment.flags.starts_with_keyframe, false);
    playlist.append_segment(segment, position, nullptr);
  }
  // The list covers seconds 8 to 32, and second 24 is the last keyframe that is 6.5 s before its end.
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("#EXT-X-START:TIME-OFFSET=16.001\n")));
}

TEST_F(HlsPlaylistTest, BeginsWithAKeyframeAndOnlyAdvancesThroughAnEncoderBurst) {
  segment = make_segment({1});
  for (const int keyframe_interval : {4, 10, 12, 30}) {
    for (int stall_index = 30; stall_index < 42; ++stall_index) {
      playlist = HlsPlaylist{};
      position = {};
      int previous_start = 0;
      for (int index = 0; index < 80; ++index) {
        ++segment.number;
        segment.ingest_time = StreamTime{(index < stall_index ? index : std::max(index, stall_index + 19)) * 1s};
        segment.flags.starts_with_keyframe = index % keyframe_interval == 0;
        position = advance_group(position, segment.flags.starts_with_keyframe, false);
        playlist.append_segment(segment, position, nullptr);
        if (index < 25) continue;
        const std::string text = playlist.format_playlist().value();
        const int start = 2 * (std::stoi(text.substr(text.find("hls/") + 4)) - 1);
        EXPECT_GE(start, std::exchange(previous_start, start));
        EXPECT_TRUE(start % keyframe_interval == 0 || keyframe_interval == 30) << text;
      }
    }
  }
}

TEST_F(HlsPlaylistTest, StartsANewListAfterTheEndOfAStream) {
  publish_seconds("K");
  playlist.end_stream();
  EXPECT_THAT(playlist.format_playlist(), Optional(HasSubstr("hls/1.ts\n#EXT-X-ENDLIST\n")));
  publish_seconds("DK");
  EXPECT_EQ(playlist.format_playlist(), std::nullopt);
}

TEST_F(HlsPlaylistTest, GivesTheSameAnswersOrNoneAfterMissingSegments) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  HlsPlaylist other;
  int playlist_count = 0;
  for (int index = 0; index < 3000; ++index) {
    publish_segment("DKKKK-----"[random() % 10], 600ms + random() % 500 * 1ms);
    if (random() % 25 == 0) continue;
    other.append_segment(segment, position, nullptr);
    if (const std::optional<std::string> text = other.format_playlist()) {
      ASSERT_EQ(text, playlist.format_playlist());
      ++playlist_count;
    }
    const std::string path = fmt::format("/hls/{}.ts", position.number - 1);
    if (const auto pieces = other.find_media_segment(path); !pieces.empty()) {
      ASSERT_EQ(pieces, playlist.find_media_segment(path));
    }
  }
  EXPECT_GT(playlist_count, 1000);
}

}  // namespace
}  // namespace braidcast
