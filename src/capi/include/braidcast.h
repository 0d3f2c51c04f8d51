/* Embeds a Braidcast viewer in an application. Compile and link with `pkg-config --cflags --libs braidcast`.
 *
 * Each viewer runs on its own thread with its own UDP socket. The library installs no signal handler and writes
 * nothing to standard output. */
#ifndef BRAIDCAST_H
#define BRAIDCAST_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using) */
typedef struct BraidcastViewer BraidcastViewer;

typedef enum BraidcastEventType {
  BRAIDCAST_EVENT_TIMEOUT, /* Nothing happened within the timeout. */
  BRAIDCAST_EVENT_PLAYED,  /* `media` is one whole, verified segment of MPEG-TS, due now. */
  BRAIDCAST_EVENT_SKIPPED, /* `segment_count` segments from `segment` are not played; `message` is the reason. */
  BRAIDCAST_EVENT_LOG,     /* `message` is for the operator, such as that no seeder answers. */
  BRAIDCAST_EVENT_END,     /* The stream ended or the viewer was stopped. Every later read returns this too. */
  BRAIDCAST_EVENT_ERROR,   /* The viewer cannot continue; `message` is the cause. Every later read returns this too. */
  /* These occur only as answers. After a failure, `message` is the cause, and the viewer continues unchanged. */
  BRAIDCAST_EVENT_SWITCHED, /* All later events are of the stream whose name is `message`. */
  BRAIDCAST_EVENT_SWITCH_FAILED,
  BRAIDCAST_EVENT_TOKEN_RENEWED,
  BRAIDCAST_EVENT_RENEWAL_FAILED,
  BRAIDCAST_EVENT_STREAM_LIST, /* `streams` has `stream_count` entries, ordered by name. */
  BRAIDCAST_EVENT_LIST_FAILED,
  BRAIDCAST_EVENT_LIVE_DELAY /* Only with BRAIDCAST_LIVE_DELAY_AUTO. The live delay is now `duration_ms`. */
} BraidcastEventType;

/* Bits of BraidcastEvent.flags. */
enum {
  BRAIDCAST_FLAG_KEYFRAME = 1,      /* A decoder can start at this segment. */
  BRAIDCAST_FLAG_DISCONTINUITY = 2, /* Its timestamps do not continue from the previous played segment. */
  BRAIDCAST_FLAG_GAP = 4,           /* Media may be missing since the previous played segment. */
  BRAIDCAST_FLAG_UNVERIFIED = 8     /* The publisher's input cannot show every loss, as with plain UDP. */
};

/* As a `live_delay_ms`: the shortest delay that the link sustains, and at most 4,000. */
enum { BRAIDCAST_LIVE_DELAY_AUTO = -1 };

typedef struct BraidcastStream {
  const char* name;      /* Empty for the default stream. */
  uint32_t is_live;      /* 1 if it has not ended and has had a segment within 10 s, otherwise 0. */
  uint32_t bitrate_kbps; /* Of its media. */
} BraidcastStream;

/* The library owns it, and may add fields at the end. */
typedef struct BraidcastEvent {
  BraidcastEventType type;
  uint32_t flags;
  uint64_t segment; /* Increases along the stream. */
  uint64_t segment_count;
  const uint8_t* media;
  size_t media_size;
  const char* message;  /* Never NULL. */
  uint64_t duration_ms; /* Of the media that is played or skipped. */
  /* With BRAIDCAST_FLAG_GAP, the bounds of all that is missing, skipped segments included. Otherwise both are 0. */
  int64_t min_gap_duration_ms;
  int64_t max_gap_duration_ms; /* -1 if unknown. */
  const BraidcastStream* streams;
  size_t stream_count;
} BraidcastEvent;
/* NOLINTEND(modernize-use-using) */

/* Starts a viewer of a braidcast:// link, without blocking. A `live_delay_ms` of 0 selects the default of 4,000. An
 * invalid argument is reported by the first read. Returns NULL only if memory, descriptors or threads are exhausted. */
BraidcastViewer* braidcast_open_viewer(const char* link, int live_delay_ms);

/* The same for the stream `stream_name`, which is empty for the default stream. With NULL, the viewer fetches nothing
 * until braidcast_switch_stream, and can list streams meanwhile. */
BraidcastViewer* braidcast_open_stream(const char* link, const char* stream_name, int live_delay_ms);

/* The next three do not block, and may be called from any thread. Each returns 0, or -1 if memory is exhausted. */

/* Continues with the stream `stream_name` on the existing connections, and discards the unread events of the previous
 * stream's media. The answer is BRAIDCAST_EVENT_SWITCHED or BRAIDCAST_EVENT_SWITCH_FAILED. */
int braidcast_switch_stream(BraidcastViewer* viewer, const char* stream_name);

/* Replaces the token without an interruption. `token` is a token or a link, whose seeders are ignored. The answer is
 * BRAIDCAST_EVENT_TOKEN_RENEWED or BRAIDCAST_EVENT_RENEWAL_FAILED, the latter also if a later token supersedes it
 * first. A list request, and a switch that the present token does not cover, wait for that answer. */
int braidcast_renew_token(BraidcastViewer* viewer, const char* token);

/* Asks for the streams that the token covers. One BRAIDCAST_EVENT_STREAM_LIST or BRAIDCAST_EVENT_LIST_FAILED answers
 * all calls until then. The viewer repeats the request while no seeder answers. */
int braidcast_request_stream_list(BraidcastViewer* viewer);

/* Returns the next event, waiting up to `timeout_ms`, or without a limit if that is negative. The result and what it
 * points to are valid until the next read or the close. Only one thread at a time may read from a viewer. */
const BraidcastEvent* braidcast_read_event(BraidcastViewer* viewer, int timeout_ms);

/* Disconnects, which ends the events with BRAIDCAST_EVENT_END. May be called from any thread, also during a read. */
void braidcast_stop_viewer(BraidcastViewer* viewer);

/* Stops the viewer and frees it. No other call on it may be in progress. Accepts NULL. */
void braidcast_close_viewer(BraidcastViewer* viewer);

#ifdef __cplusplus
}
#endif

#endif
