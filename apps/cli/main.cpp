#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <cstring>

#include "apps/cli/commands.h"
#include "support/command_line.h"
#include "support/errors.h"

namespace {

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Returns advice for the errno text in `message`, or an empty string.
const char* suggest_fix(std::string_view message) {
  constexpr std::pair<int, const char*> kFixes[] = {
      {EADDRINUSE, "; stop the process that \"ss -tulpn\" shows on that port, or use another port"},
      {EADDRNOTAVAIL, "; use an address of this machine (behind a NAT, set listen_address)"},
      {EACCES, "; run as a user that has access, or change the owner or the mode"},
      {EROFS, "; use a directory on a writable file system"},
      {ENOSPC, "; free disk space (log_retention_size limits a delivery log)"},
  };
  for (const auto& [error_number, fix] : kFixes) {
    if (message.find(std::strerror(error_number)) != std::string_view::npos) return fix;
  }
  return "";
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  try {
    const int exit_status = hst::run_command_line(hst::make_commands(), argument_count, arguments);
    if (exit_status == hst::kExitSuccess && std::fflush(stdout) != 0)
      hst::throw_from_errno("cannot write to stdout");
    return exit_status;
  } catch (const std::exception& exception) {
    std::fprintf(stderr, "hst: %s%s\n", exception.what(), suggest_fix(exception.what()));
    const auto* error = dynamic_cast<const hst::Error*>(&exception);
    const bool is_invalid_input = error != nullptr && error->get_kind() == hst::ErrorKind::kInvalidArgument;
    return is_invalid_input ? hst::kExitInvalidInput : hst::kExitFailure;
  }
}
