#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_init_command();

}  // namespace hst
