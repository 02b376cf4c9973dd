#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_ctl_command();

}  // namespace hst
