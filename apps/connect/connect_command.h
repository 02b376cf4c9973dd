#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_connect_command();

}  // namespace hst
