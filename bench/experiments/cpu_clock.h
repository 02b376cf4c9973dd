#pragma once

#include <cstdio>
#include <cstdlib>
#include <ctime>

inline double read_microseconds(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

inline void require_success(bool is_successful, const char* operation) {
  if (is_successful) return;
  std::perror(operation);
  std::exit(1);
}
