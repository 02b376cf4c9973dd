// For LD_PRELOAD: a writeback error as Linux reports it. The first sync of a nonempty stdout fails, its data
// is lost, and the next sync succeeds.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

extern "C" __attribute__((visibility("default"))) int fdatasync(int descriptor) {
  static bool has_failed = false;
  if (descriptor != STDOUT_FILENO || has_failed || lseek(descriptor, 0, SEEK_END) <= 0)
    return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  has_failed = true;
  if (ftruncate(descriptor, 0) == 0) errno = EIO;
  return -1;
}
