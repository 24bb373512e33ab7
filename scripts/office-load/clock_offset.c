// Preloaded into a daemon: adds the seconds in CLOCK_OFFSET_FILE to its wall clock and its uptime, as a suspend would.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_seconds;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_offset(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_seconds = mmap(0, 8, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}
int clock_gettime(clockid_t clock_id, struct timespec *result) {
  if (!real_clock_gettime) return syscall(SYS_clock_gettime, clock_id, result);
  int status = real_clock_gettime(clock_id, result);
  if (clock_id == CLOCK_REALTIME && offset_seconds) result->tv_sec += *offset_seconds;
  return status;
}
int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  if (strcmp(path, "/proc/uptime")) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  int descriptor = memfd_create("uptime", MFD_CLOEXEC);
  dprintf(descriptor, "%ld.%02ld 0.00\n", now.tv_sec + *offset_seconds, now.tv_nsec / 10000000);
  lseek(descriptor, 0, SEEK_SET);
  return descriptor;
}
