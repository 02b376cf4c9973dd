#pragma once

#include "support/command.h"

namespace hst {

Command make_ctl_command();

}  // namespace hst
