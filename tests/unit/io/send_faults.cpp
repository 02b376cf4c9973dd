#include "tests/unit/io/send_faults.h"

#include <cerrno>

namespace hst {
namespace {
std::function<int(const msghdr&)> get_injected_error;
}  // namespace

SendFaults::SendFaults(std::function<int(const msghdr&)> get_error) {
  get_injected_error = std::move(get_error);
}
SendFaults::~SendFaults() { get_injected_error = nullptr; }

// The linker's --wrap option defines these symbol names.
int call_real_sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) asm("__real_sendmmsg");
int intercept_sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) asm("__wrap_sendmmsg");

int intercept_sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  for (unsigned index = 0; get_injected_error && index < count; ++index) {
    errno = get_injected_error(messages[index].msg_hdr);
    if (errno != 0) return index == 0 ? -1 : call_real_sendmmsg(descriptor, messages, index, flags);
  }
  return call_real_sendmmsg(descriptor, messages, count, flags);
}

}  // namespace hst
