#pragma once

namespace hst::runtime {

// Sends READY=1 to $NOTIFY_SOCKET, as sd_notify(3) does. Has no effect without that variable. Logs a failure.
void notify_readiness();

}  // namespace hst::runtime
