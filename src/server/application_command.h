#pragma once

#include "server/context.h"

namespace hst::server {

// Calls Application::handle_command(). A success reaches `callback` only after the command's changes to
// accounts have committed, and otherwise becomes a failure. `callback` may run again, and must ignore those
// calls.
void run_application_command(const Context& context, std::string_view request,
                             const Application::CommandCallback& callback);

}  // namespace hst::server
