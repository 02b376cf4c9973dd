#pragma once

#include <exception>
#include <string>

namespace hst {

// For `catch (...)` around an application's code, which may throw any type. Requires a current exception.
inline std::string describe_current_exception() try { throw; } catch (const std::exception& error) {
  return error.what();
} catch (...) {
  return "an exception that does not derive from std::exception";
}

}  // namespace hst
