#pragma once

#include "support/command.h"

namespace hst {

Command make_log_command();

}  // namespace hst
