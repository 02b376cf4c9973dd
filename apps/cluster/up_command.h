#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_up_command();

}  // namespace hst
