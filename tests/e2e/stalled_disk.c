// For LD_PRELOAD. On all threads but the first, pread blocks until the last exit handlers run, which then take 1 s.
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_bool is_exiting;

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  while (syscall(SYS_gettid) != getpid() && !is_exiting) usleep(1000);
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}

static void resume_reads(int status, void* argument) {
  is_exiting = 1;
  sleep(1);
}

// Unlike a destructor, this handler follows the destructors of all libraries.
__attribute__((constructor)) static void register_handler(void) { on_exit(resume_reads, NULL); }
