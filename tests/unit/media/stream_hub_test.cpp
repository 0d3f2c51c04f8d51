#include "media/outputs/stream_hub.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "player_segments.h"
#include "stream_builder.h"

namespace braidcast {
namespace {

using testing::HasSubstr;

class StreamHubTest : public testing::Test {
 protected:
  // Writes one second for each letter: K starts with a keyframe, G is a K after a gap, P is a K of the audio while the
  // video pauses, and - is none of these.
  void write_seconds(std::string_view letters) {
    for (const char letter : letters) {
      timestamp += letter == 'G' ? 3s : 1s;
      PlayerSegment segment = make_segment(builder.build_second(timestamp, letter != '-'), {letter != '-'});
      segment.follows_gap = letter == 'G';
      segment.flags.is_video_paused = letter == 'P';
      EXPECT_TRUE(hub.write_segment(segment));
      written_media.push_back(*segment.media);
    }
  }

  Bytes get_media_segment(std::uint64_t sequence_number) {
    Bytes media;
    for (const SharedBytes& piece : hub.find_media_segment(fmt::format("/hls/{}.ts", sequence_number)))
      append_bytes(media, *piece);
    return media;
  }

  static Bytes drain_queue(PlayerQueue& queue) {
    Bytes media;
    for (; const auto segment = queue.wait_for_segment({}); queue.pop_segment()) append_bytes(media, *segment->media);
    return media;
  }

  StreamBuilder builder;
  SteadyTime now;
  StreamHub hub{[this] { return now; }};
  Duration timestamp{};
  std::vector<Bytes> written_media;
};

TEST_F(StreamHubTest, ListsWholeGroupsOfPicturesWithDiscontinuities) {
  write_seconds("K-");
  EXPECT_EQ(hub.format_playlist(), std::nullopt);
  write_seconds("KG-");
  hub.end_stream();
  EXPECT_EQ(hub.format_playlist(),
            "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:0\n"
            "#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXTINF:2.000,\nhls/0.ts\n#EXTINF:1.000,\nhls/1.ts\n"
            "#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\nhls/2.ts\n#EXT-X-ENDLIST\n");
  EXPECT_EQ(get_media_segment(0), join_bytes({written_media[0], written_media[1]}));
}

TEST_F(StreamHubTest, PlayerThatConnectsDuringAStillPictureGetsVideoFromAKeyframe) {
  const auto early_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  write_seconds("KP");
  now += 500ms;
  const auto late_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  write_seconds("P--K-");
  EXPECT_TRUE(drain_queue(*late_player) == join_bytes({written_media[2], written_media[5], written_media[6]}));
  EXPECT_EQ(drain_queue(*early_player).size(), 7 * written_media[0].size());
}

TEST_F(StreamHubTest, HlsPlayerStartsAtTheKeyframeBeforeAStillPicture) {
  write_seconds("KPPPPPPPPP");
  EXPECT_THAT(hub.format_playlist().value(), HasSubstr("#EXT-X-START:TIME-OFFSET=0\n#EXTINF:1.000,\nhls/0.ts\n"));
  write_seconds("---");
  EXPECT_THAT(hub.format_playlist().value(), HasSubstr("hls/0.ts"));
}

TEST_F(StreamHubTest, PlaylistHasItsUsualLengthOnceTheKeyframeBeforeAStillPictureIsTooOld) {
  write_seconds('K' + std::string(28, 'P'));
  EXPECT_THAT(hub.format_playlist().value(), HasSubstr("SEQUENCE:0\n#EXTINF:1.000,\nhls/21.ts\n"));
  write_seconds("KK");
  EXPECT_THAT(hub.format_playlist().value(), HasSubstr("SEQUENCE:0\n#EXTINF:1.000,\nhls/23.ts\n"));
}

TEST_F(StreamHubTest, ViewerThatStartsDuringAStillPictureHasAPlaylistAsEarlyAsAnyOther) {
  write_seconds("PPPPPPPP");
  EXPECT_NE(hub.format_playlist(), std::nullopt);
}

// Expected failure: all HLS players share one playlist, and those that began before the pause need these pictures.
TEST_F(StreamHubTest, KnownIssueHlsPlayerThatStartsLateInAStillPictureGetsPicturesWithoutReferences) {
  write_seconds('K' + std::string(29, 'P') + "---");
  const std::string playlist = hub.format_playlist().value();
  const auto is_listed = [&](const std::string& name) { return playlist.find(name) != std::string::npos; };
  ASSERT_TRUE(get_media_segment(30) == join_bytes({written_media[31], written_media[32]}));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed("hls/0.ts") || !is_listed("hls/30.ts")), "is_listed");
}

TEST_F(StreamHubTest, StartsBothSequenceNumbersFromTheStream) {
  PlayerSegment segment = make_segment(builder.build_second(0s, true));
  segment.number = 5000;
  segment.group.discontinuity_count = 60;
  segment.position = 20s;
  EXPECT_TRUE(hub.write_segment(segment));
  hub.end_stream();
  EXPECT_THAT(hub.format_playlist().value(), HasSubstr("MEDIA-SEQUENCE:5000\n#EXT-X-DISCONTINUITY-SEQUENCE:70\n"));
}

TEST_F(StreamHubTest, EndsItsPlayersWithAStreamAndAcceptsOthersForTheNext) {
  const auto first_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  write_seconds("K");
  hub.end_stream();
  const auto second_player = hub.add_player(StreamHub::StartPoint::kPreviousKeyframe);
  write_seconds("G");
  EXPECT_EQ(drain_queue(*first_player), written_media[0]);
  EXPECT_TRUE(first_player->is_finished());
  EXPECT_EQ(drain_queue(*second_player), written_media[1]);
}

TEST_F(StreamHubTest, StartsEachPlayerAtAKeyframe) {
  const auto next_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  write_seconds("-K-K-");
  const auto previous_player = hub.add_player(StreamHub::StartPoint::kPreviousKeyframe);
  EXPECT_EQ(drain_queue(*next_player),
            join_bytes({written_media[1], written_media[2], written_media[3], written_media[4]}));
  EXPECT_EQ(drain_queue(*previous_player), join_bytes({written_media[3], written_media[4]}));
}

TEST_F(StreamHubTest, StartsAReconnectingPlayerAtTheBreak) {
  write_seconds("KG");
  now += 500ms;
  EXPECT_EQ(drain_queue(*hub.add_player(StreamHub::StartPoint::kRecentBreak)), written_media[1]);
  EXPECT_TRUE(drain_queue(*hub.add_player(StreamHub::StartPoint::kNextKeyframe)).empty());
}

TEST_F(StreamHubTest, ResumesAPlayerAtItsOwnBreakWithinOneSecond) {
  for (const Duration delay : {900ms, 1100ms}) {
    written_media.clear();
    hub.end_stream();
    EXPECT_TRUE(hub.suspend_player(hub.add_player(StreamHub::StartPoint::kRecentBreak)));
    write_seconds("G-K");
    now += delay;
    EXPECT_EQ(drain_queue(*hub.add_player(StreamHub::StartPoint::kRecentBreak)),
              delay < 1s ? join_bytes({written_media[0], written_media[1], written_media[2]}) : Bytes{});
  }
}

TEST_F(StreamHubTest, ResumesEachOfSeveralPlayersAtItsOwnBreak) {
  constexpr auto kStart = StreamHub::StartPoint::kRecentBreak;
  for (const char* client : {"a", "b", "c"}) {
    EXPECT_TRUE(hub.suspend_player(hub.add_player(StreamHub::StartPoint::kNextKeyframe), client));
    write_seconds("G");
    now += 200ms;
  }
  for (const auto& [client, index] : {std::pair{"a", 0}, {"c", 2}, {"b", 1}}) {
    EXPECT_EQ(*hub.add_player(kStart, false, client)->wait_for_segment({}).value().media, written_media[index]);
  }
}

TEST_F(StreamHubTest, SuspendsIdenticalPlayersAtOneBreakAtATime) {
  constexpr auto kStart = StreamHub::StartPoint::kRecentBreak;
  const std::array first_queues{hub.add_player(kStart), hub.add_player(kStart)};
  write_seconds("GG");
  for (const auto& queue : first_queues) EXPECT_TRUE(hub.suspend_player(queue));
  const auto fast_queue = hub.add_player(kStart);
  fast_queue->pop_segment();
  EXPECT_FALSE(hub.suspend_player(fast_queue));
  EXPECT_EQ(drain_queue(*hub.add_player(kStart)), join_bytes({written_media[0], written_media[1]}));
  EXPECT_TRUE(hub.suspend_player(fast_queue));
  EXPECT_EQ(drain_queue(*hub.add_player(kStart)), written_media[1]);
}

TEST_F(StreamHubTest, ASlowPlayerDelaysAnIdenticalOneByAtMostOneSecond) {
  constexpr auto kStart = StreamHub::StartPoint::kRecentBreak;
  const std::array first_queues{hub.add_player(kStart), hub.add_player(kStart)};
  write_seconds("GGG");
  for (const auto& queue : first_queues) EXPECT_TRUE(hub.suspend_player(queue));
  const auto read_to_next_break = [&] {
    const auto queue = hub.add_player(kStart);
    queue->pop_segment();
    return hub.suspend_player(queue);
  };
  now += 800ms;
  const auto slow_queue = hub.add_player(kStart);
  slow_queue->pop_segment();
  EXPECT_TRUE(read_to_next_break());
  EXPECT_TRUE(hub.suspend_player(slow_queue));
  now += 300ms;
  EXPECT_TRUE(read_to_next_break());
  EXPECT_EQ(drain_queue(*hub.add_player(kStart)), written_media[2]);
}

// With equal requests, the slower player either delays the other without a bound or loses media.
TEST_F(StreamHubTest, KnownIssueSlowerOfTwoIdenticalPlayersMissesSegmentsWhichAreNamed) {
  constexpr auto kStart = StreamHub::StartPoint::kRecentBreak;
  const auto slow_queue = hub.add_player(kStart);
  const auto fast_queue = hub.add_player(kStart);
  write_seconds("GG");
  now += 1100ms;
  EXPECT_TRUE(hub.suspend_player(slow_queue));
  fast_queue->pop_segment();
  EXPECT_TRUE(hub.suspend_player(fast_queue));
  EXPECT_EQ(drain_queue(*hub.add_player(kStart)), written_media[1]);
  EXPECT_EQ(drain_queue(*hub.add_player(kStart)), Bytes{});
  const std::vector<UndeliveredMedia> missed = hub.take_undelivered_media();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(missed.empty()), "missed");
  ASSERT_EQ(missed.size(), 2);
  EXPECT_EQ(missed[0].size, written_media[0].size());
  EXPECT_TRUE(hub.take_undelivered_media().empty());
}

TEST_F(StreamHubTest, PutsTheTablesBeforeAKeyframeThatLacksThem) {
  const Bytes keyframe = builder.build_frame(0s, true);
  const Bytes tables = builder.build_tables();
  const auto player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  EXPECT_TRUE(hub.write_segment(make_segment(join_bytes({keyframe, tables}))));
  write_seconds("K");
  EXPECT_EQ(drain_queue(*player), join_bytes({tables, keyframe, tables, written_media[0]}));
  EXPECT_EQ(get_media_segment(0), join_bytes({tables, keyframe, tables}));
}

TEST_F(StreamHubTest, ReportsADropOnlyIfNoPlayerTookTheSegment) {
  const auto stalled_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  auto reading_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  const PlayerSegment segment = make_segment(Bytes(kMaxSegmentSize));
  for (int index = 0; index < 6; ++index) {
    EXPECT_TRUE(hub.write_segment(segment));
    reading_player->pop_segment();
  }
  reading_player.reset();
  EXPECT_FALSE(hub.write_segment(segment));
}

TEST_F(StreamHubTest, APageDoesNotHideTheDropsOfTheOnlyPlayer) {
  const auto stalled_player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  const auto page = hub.add_player(StreamHub::StartPoint::kPreviousKeyframe, true);
  write_seconds("K");
  drain_queue(*page);
  now += 3s;
  EXPECT_FALSE(hub.write_segment(make_segment({1})));
}

TEST_F(StreamHubTest, LimitsThePlayerCount) {
  std::vector<std::shared_ptr<PlayerQueue>> players(StreamHub::kMaxPlayerCount);
  for (auto& player : players) player = hub.add_player(StreamHub::StartPoint::kNextKeyframe);
  EXPECT_EQ(hub.add_player(StreamHub::StartPoint::kNextKeyframe), nullptr);
  players.pop_back();
  EXPECT_NE(hub.add_player(StreamHub::StartPoint::kNextKeyframe), nullptr);
}

TEST_F(StreamHubTest, TimeBeforeThePacedTimeIsNeitherLagNorALateJoin) {
  PlayerSegment segment = make_segment(builder.build_second(1s, true));
  segment.paced_time = now + 800ms;
  hub.write_segment(segment);
  now += 700ms;
  EXPECT_EQ(hub.add_player(StreamHub::StartPoint::kNextKeyframe)->get_oldest_push_time(), segment.paced_time);
}

}  // namespace
}  // namespace braidcast
