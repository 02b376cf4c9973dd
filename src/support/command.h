// Describes a subcommand without including the argument parser, which is slow to compile.
//
//   auto options = std::make_shared<LogOptions>();
//   return {.name = "log",
//           .summary = "Read a delivery log",
//           .options = {{"--name", &options->name, "Node whose log to read", Presence::kRequired}},
//           .run = [options] { return run_log(*options); }};
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "hst/types.h"

namespace hst {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitInvalidInput = 2;

enum class Presence : std::uint8_t { kOptional, kRequired };

struct CommandOption {
  // Converts and stores any other type. It throws Error to reject the text.
  using Parser = std::function<void(const std::string&)>;
  // A bool is a flag and a vector is repeatable. The initial value is shown as the default.
  using Target = std::variant<bool*, std::string*, std::filesystem::path*, std::vector<std::string>*,
                              std::uint64_t*, double*, Duration*, std::optional<std::uint64_t>*,
                              std::optional<double>*, std::optional<Duration>*, Parser>;

  std::string name;  // "--seed", or "SCENARIO" for a positional argument.
  Target target;
  std::string help;
  Presence presence = Presence::kOptional;
};

struct Command {
  std::string name;
  std::string summary;
  std::string details;  // Printed after the options: explanation and examples.
  std::vector<CommandOption> options;
  // Returns the exit status, and must own the options' targets. An exception is printed, and gives
  // kExitInvalidInput for ErrorKind::kInvalidArgument and kExitFailure otherwise.
  std::function<int()> run;
  // If there are any, exactly one is required and runs instead. This command's options may follow it.
  std::vector<Command> subcommands;
};

}  // namespace hst
