#pragma once

#include "hst/toml_value.h"
#include "loadtest/scenario/scenario.h"

namespace hst::scenario {

// Parses one [[events]] table. `scenario` must have its duration, nodes and classes.
Event parse_event(const TomlValue& table, const Scenario& scenario);

}  // namespace hst::scenario
