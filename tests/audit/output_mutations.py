"""Mutations of what browsers and HLS players got, of switches and of sites. See mutations.py."""

from mutation_support import EVENT_INDEX, get_browser, get_viewer, register_mutation, remove_plays


def get_frames(record, track, index=EVENT_INDEX):
    return get_browser(record).get_events("played")[index]["frames"][track]


def register_track_mutation(function):
    for track in ("video", "audio"):
        def mutate_track(record, track=track):
            function(record, track)

        mutate_track.__name__ = f"{function.__name__}_of_{track}"
        register_mutation("browser_frames", "browser_seeder_faults")(mutate_track)


@register_track_mutation
def alter_frame(record, track):
    get_frames(record, track)[3][0] = "0" * 16


@register_track_mutation
def omit_inner_frame(record, track):
    del get_frames(record, track)[3]


@register_track_mutation
def omit_first_frame(record, track):
    del get_frames(record, track)[0]


@register_track_mutation
def omit_final_frames(record, track):
    del get_frames(record, track, -1)[-2:]


@register_track_mutation
def omit_all_frames(record, track):
    for event in get_browser(record).events:
        event.get("frames", {}).get(track, []).clear()


@register_track_mutation
def repeat_frame_of_previous_segment(record, track):
    get_frames(record, track).insert(0, get_frames(record, track, EVENT_INDEX - 1)[-1])


@register_track_mutation
def shift_timestamp(record, track):
    get_frames(record, track)[3][1] += 0.005


@register_mutation("browser_frames", "browser_seeder_faults")
def omit_parameter_sets(record):
    for frame in get_frames(record, "video"):
        frame[2] = ""


@register_mutation("integrity", "browser_seeder_faults")
def alter_browser_digest(record):
    get_browser(record).get_events("played")[EVENT_INDEX]["sha256"] = "0" * 64


def find_preroll(record):
    """Returns the events of a browser that has preroll, and the index of its first."""
    return next((run.events, index) for run in record.runs for index, event in enumerate(run.events)
                if event["event"] == "preroll")


@register_mutation("browser_frames", "browser_switches")
def repeat_preroll(record):
    events, index = find_preroll(record)
    events.insert(index, dict(events[index]))


@register_mutation("browser_frames", "browser_switches")
def omit_keyframe_of_preroll(record):
    events, index = find_preroll(record)
    del events[index]["frames"]["video"][0]


@register_mutation("browser_frames", "browser_switches")
def omit_all_preroll(record):
    """Some first played segments then lack their keyframe."""
    for run in record.runs:
        run.events = [event for event in run.events if event["event"] != "preroll"]


@register_mutation("preroll", "browser_switches")
def prolong_preroll(record):
    events, index = find_preroll(record)
    events[index]["duration_s"] += 3


@register_mutation("preroll", "browser_switches")
def deliver_preroll_after_first_play(record):
    events, index = find_preroll(record)
    events.insert(next(later for later in range(index, len(events)) if events[later]["event"] == "played"),
                  events.pop(index))


@register_mutation("preroll", "browser_switches")
def deliver_unpublished_preroll(record):
    events, index = find_preroll(record)
    events[index]["segment"] = 1


@register_mutation("pictures", "browser_switches")
def freeze_picture_after_last_switch(record):
    events = get_browser(record).events
    for event in events[events.index(get_browser(record).get_events("switched")[-1]):]:
        event["frame_count"] = 0


@register_mutation("screen", "browser_takeovers_udp_1s")
def stall_picture(record):
    positions = get_browser(record).positions
    for event in positions[len(positions) // 2:]:
        event["position_s"] -= 0.3


@register_mutation("screen", "browser_takeovers_udp_1s")
def stop_picture(record):
    del get_browser(record).positions[-20:]


@register_mutation("screen", "browser_takeovers_udp_1s")
def delay_picture(record):
    for event in get_browser(record).positions:
        event["program_time_ms"] -= 1000


def get_switcher(record):
    return next(run for run in record.runs if run.get_events("switched"))


def stop_playing_after_last_switch(record):
    switch_time = get_switcher(record).get_events("switched")[-1]["time"]
    remove_plays(get_switcher(record), lambda event: event["time"] > switch_time + 1)


for scenario_name in ("switches", "browser_switches"):
    register_mutation("progress", scenario_name)(stop_playing_after_last_switch)


@register_mutation("switches", "switches")
def ignore_switch(record):
    record.switches = [*record.switches, (get_switcher(record).name, record.stream_names[0])]


@register_mutation("switches", "switches")
def send_old_stream_after_switch(record):
    viewer = get_switcher(record)
    burst = next(datagram for datagram in record.datagrams if datagram.receiver == viewer.name and datagram.segment)
    record.datagrams.append(burst._replace(time=viewer.get_events("switched")[0]["time"] + 3))


@register_mutation("sites", "site_loss")
def publish_within_one_site(record):
    for run in record.get_runs("seed"):
        if run.site == "middle":
            run.events = []


@register_mutation("live_edge", "segments_250ms")
def understate_automatic_delay(record):
    for event in next(run for run in record.runs if run.delay_changes).delay_changes:
        event["live_delay_ms"] /= 2


@register_mutation("recovery", "segments_250ms")
def skip_nine_short_segments(record):
    for viewer in record.get_runs("watch"):
        events = [event for event in viewer.get_events("played") if event["time"] > record.sender_failures[1].start]
        remove_plays(viewer, lambda event: event in events[:9])


def change_playlist(record, change_entries):
    """Changes one playlist of an origin, from the middle of the record."""
    index = next(index for index in range(len(record.playlists) // 3, len(record.playlists))
                 if record.playlists[index].server == "origin1")
    record.playlists = record.playlists[:]
    record.playlists[index] = record.playlists[index]._replace(entries=change_entries(record.playlists[index].entries))


@register_mutation("hls_content", "hls_faults")
def remove_packet_of_media_segment(record):
    change_playlist(record, lambda entries: [entry._replace(content=entry.content[:1880] + entry.content[2068:])
                                             for entry in entries])


@register_mutation("hls_content", "hls_faults")
def list_missing_media_segment(record):
    change_playlist(record, lambda entries: [entry._replace(content=None) for entry in entries])


@register_mutation("hls_content", "hls_faults")
def shift_sequence_numbers(record):
    change_playlist(record, lambda entries: [entry._replace(sequence_number=entry.sequence_number + 1)
                                             for entry in entries])


@register_mutation("hls_content", "hls_faults")
def misstate_duration(record):
    change_playlist(record, lambda entries: [entry._replace(duration_s=entry.duration_s + 0.2) for entry in entries])


@register_mutation("hls_content", "hls_faults")
def repeat_media_segment(record):
    change_playlist(record, lambda entries: [*entries, entries[-1]])


@register_mutation("hls_content", "hls_faults")
def move_playlist_backward(record):
    change_playlist(record, lambda entries: entries[:-2])


@register_mutation("hls_content", "hls_faults")
def omit_discontinuities(record):
    record.playlists = [playlist._replace(entries=[each._replace(is_discontinuity=False) for each in playlist.entries])
                        for playlist in record.playlists]


@register_mutation("hls_delay", "hls_faults")
def delay_playlists(record):
    record.playlists = [playlist._replace(time=playlist.time + 3) for playlist in record.playlists]


def change_page_events(record, change_fields):
    """Changes the events of the last 10 s."""
    for event in record.get_runs("hls_page")[0].positions:
        if event["time"] > record.end - 10:
            event.update(change_fields(event))


@register_mutation("hls_playback", "browser_hls_fallback")
def stall_fallback(record):
    change_page_events(record, lambda event: {"time": record.end})


@register_mutation("hls_playback", "browser_hls_fallback")
def freeze_fallback_picture(record):
    change_page_events(record, lambda event: {"frame_count": 0})


@register_mutation("hls_playback", "browser_hls_fallback")
def delay_fallback(record):
    change_page_events(record, lambda event: {"program_time_ms": event["program_time_ms"] - 5000})


@register_mutation("remuxed_media", "live_encoder_rtmp")
def omit_remuxed_segment(record):
    event = get_viewer(record).events[EVENT_INDEX]
    remove_plays(get_viewer(record), lambda each: each is event)


@register_mutation("remuxed_media", "live_encoder_rtmp")
def stop_playing_remuxed_media(record):
    remove_plays(get_viewer(record), lambda event: event["time"] > record.end - 4)


@register_mutation("remuxed_media", "live_encoder_rtmp")
def play_remuxed_segment_late(record):
    get_viewer(record).events[EVENT_INDEX]["time"] += 1.5


@register_mutation("continuity", "fading_links")
def skip_in_short_fade(record):
    gap = next(gap for gap in record.permitted_gaps if not gap.max_duration_s)
    remove_plays(record.get_runs("watch")[0], lambda event: gap.end - 1.2 < event["time"] < gap.end)
