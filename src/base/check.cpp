#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace hst {

void report_failed_check(const char* file, int line, std::string_view message) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, message);
  std::abort();
}

}  // namespace hst
