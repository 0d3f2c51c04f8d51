"""The list of mutations, and the edits of a record that several of them make."""

import collections

Mutation = collections.namedtuple("Mutation", "scenario check function")
MUTATIONS = []
EVENT_INDEX = 10  # Past the start of the stream.


def register_mutation(check, scenario="seeder_faults"):
    return lambda function: MUTATIONS.append(Mutation(scenario, check, function))


def get_viewer(record):
    return record.get_runs("watch")[0]


def get_browser(record):
    return next(run for run in record.runs if run.is_browser)


def get_publication(record):
    return list(record.get_publications().values())[EVENT_INDEX]


def remove_plays(viewer, is_removed):
    """Removes the matching events, and the bytes of those that played a segment."""
    events, chunks, offset = [], [], 0
    for event in viewer.events:
        size = event["size_bytes"] if event["event"] == "played" else 0
        if not is_removed(event):
            events.append(event)
            chunks.append(viewer.output[offset:offset + size])
        offset += size
    viewer.events, viewer.output = events, b"".join(chunks)


def replace_play_by_report(record, **fields):
    viewer = get_viewer(record)
    played = viewer.events[EVENT_INDEX]
    remove_plays(viewer, lambda event: event is played)
    viewer.events.insert(EVENT_INDEX, played | {"event": "skipped"} | fields)
