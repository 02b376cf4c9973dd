#pragma once

#include "support/command.h"

namespace hst::runner {

Command make_run_command();

}  // namespace hst::runner
