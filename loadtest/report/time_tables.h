#pragma once

#include "loadtest/report/table.h"

namespace hst::report {

// The tables of the fields "phases" and "machines", without those that have no rows.
std::vector<Table> make_time_tables(const ReportFields& fields);

}  // namespace hst::report
