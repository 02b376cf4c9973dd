#include "runtime/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <cstddef>
#include <cstdlib>
#include <system_error>

#include "support/files.h"
#include "support/logging.h"

namespace hst::runtime {

void notify_readiness() {
  const char* path = secure_getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t path_size = std::string_view{path}.copy(address.sun_path, sizeof address.sun_path);
  if (path[0] == '@') address.sun_path[0] = '\0';  // An abstract name.
  constexpr std::string_view kMessage = "READY=1";
  const OwnedDescriptor descriptor{socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (sendto(descriptor.get(), kMessage.data(), kMessage.size(), MSG_NOSIGNAL,
             reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + path_size) < 0) {
    log_warning("cannot report readiness to NOTIFY_SOCKET",
                {{"error", std::generic_category().message(errno)}, {"path", path}});
  }
}

}  // namespace hst::runtime
