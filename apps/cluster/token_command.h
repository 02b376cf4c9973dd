#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_token_command();

}  // namespace hst
