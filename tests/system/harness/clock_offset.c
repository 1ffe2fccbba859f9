// A library for LD_PRELOAD. It shifts CLOCK_REALTIME by as many seconds as the modification time of
// the file CLOCK_OFFSET_FILE lies after 1970, so that a test can step the clock of one process.
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  struct stat status;
  if (result == 0 && clock == CLOCK_REALTIME && stat(getenv("CLOCK_OFFSET_FILE"), &status) == 0) {
    time->tv_sec += status.st_mtime;
  }
  return result;
}
