#pragma once

#include <chrono>
#include <string_view>

namespace hst {

// The time since the first certificate of `certificate_pem` was issued, if issue_certificate() or
// create_authority() did so. Any other certificate appears younger by their allowance for clock skew. Throws
// Error.
std::chrono::seconds compute_certificate_age(std::string_view certificate_pem);

}  // namespace hst
