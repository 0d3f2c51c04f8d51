// An application that returns from main just after it has replaced its viewer, and has a slow exit handler of its own.
#include <braidcast.h>
#include <stdlib.h>
#include <unistd.h>

static BraidcastViewer* viewer;

static void close_viewer_late(void) {
  sleep(2);
  braidcast_close_viewer(viewer);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || atexit(close_viewer_late) != 0) return EXIT_FAILURE;
  viewer = braidcast_open_viewer(arguments[1], 0);
  while (braidcast_read_event(viewer, -1)->type != BRAIDCAST_EVENT_PLAYED) continue;
  braidcast_close_viewer(viewer);
  viewer = braidcast_open_viewer(arguments[1], 0);
  return EXIT_SUCCESS;
}
