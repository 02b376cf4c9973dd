#pragma once

#include "support/command.h"

namespace hst {

Command make_token_command();

}  // namespace hst
