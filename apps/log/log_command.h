#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_log_command();

}  // namespace hst
