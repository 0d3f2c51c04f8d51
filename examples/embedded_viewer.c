/* Writes a stream to standard output.
 *
 *   cc embedded_viewer.c $(pkg-config --cflags --libs braidcast) -o embedded_viewer
 *   ./embedded_viewer braidcast://HOST:PORT/TOKEN [STREAM] | ffplay -analyzeduration 200000 -thread_type slice - */
#include <braidcast.h>
#include <inttypes.h>
#include <stdio.h>

/* Returns the exit status. */
static int play_stream(BraidcastViewer* viewer) {
  for (;;) {
    const BraidcastEvent* event = braidcast_read_event(viewer, -1);
    switch (event->type) {
      case BRAIDCAST_EVENT_PLAYED:
        if (fwrite(event->media, 1, event->media_size, stdout) != event->media_size || fflush(stdout) != 0) {
          perror("cannot write to standard output");
          return 1;
        }
        break;
      case BRAIDCAST_EVENT_SKIPPED:
        fprintf(stderr, "skipped %" PRIu64 " segments (%" PRIu64 " ms): %s\n", event->segment_count, event->duration_ms,
                event->message);
        break;
      case BRAIDCAST_EVENT_LOG:
        fprintf(stderr, "%s\n", event->message);
        break;
      case BRAIDCAST_EVENT_ERROR:
        fprintf(stderr, "error: %s\n", event->message);
        return 1;
      case BRAIDCAST_EVENT_END:
        return 0;
      default: /* A timeout, or the answer to a request. */
        break;
    }
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 && argument_count != 3) {
    fprintf(stderr, "usage: %s LINK [STREAM]\n", arguments[0]);
    return 2;
  }
  BraidcastViewer* viewer = braidcast_open_stream(arguments[1], argument_count == 3 ? arguments[2] : "", 0);
  if (viewer == NULL) {
    fprintf(stderr, "cannot start a viewer: out of memory, descriptors or threads\n");
    return 1;
  }
  const int status = play_stream(viewer);
  braidcast_close_viewer(viewer);
  return status;
}
