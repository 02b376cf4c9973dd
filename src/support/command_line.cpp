#include "support/command_line.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "hst/events.h"
#include "support/errors.h"
#include "support/exceptions.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst {
namespace {

constexpr const char* kLogLevelVariable = "HST_LOG_LEVEL";

// CLI11's own conversion would read "010" as octal and accept "nan".
template <typename Number>
Number parse_number(const std::string& text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size() || !std::isfinite(number)) {
    throw_invalid_input("expected {}, found {:?}",
                        std::is_integral_v<Number> ? "a non-negative integer" : "a number", text);
  }
  return number;
}

// How --help shows an option, and how its text is stored.
struct ValueBinding {
  std::string type_name;
  std::string default_text;
  CommandOption::Parser parser;
};

ValueBinding bind_value(std::string* target) {
  return {"TEXT", *target, [target](const std::string& text) { *target = text; }};
}

ValueBinding bind_value(std::filesystem::path* target) {
  return {"PATH", *target, [target](const std::string& text) { *target = text; }};
}

ValueBinding bind_value(Duration* target) {
  return {"DURATION", format_duration(*target),
          [target](const std::string& text) { *target = parse_duration(text); }};
}

template <typename Number>
  requires std::is_arithmetic_v<Number>
ValueBinding bind_value(Number* target) {
  return {std::is_integral_v<Number> ? "INTEGER" : "NUMBER", fmt::format("{}", *target),
          [target](const std::string& text) { *target = parse_number<Number>(text); }};
}

template <typename Value>
ValueBinding bind_value(std::optional<Value>* target) {
  Value example{};
  return {bind_value(&example).type_name, "",
          [target](const std::string& text) { bind_value(&target->emplace()).parser(text); }};
}

ValueBinding bind_value(const CommandOption::Parser& parser) { return {"TEXT", "", parser}; }

CLI::Option* add_value_option(CLI::App& app, const CommandOption& option, const ValueBinding& binding) {
  const auto store_value = [name = option.name, parser = binding.parser](const std::string& text) {
    try {
      parser(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return app.add_option_function<std::string>(option.name, store_value, option.help)
      ->type_name(binding.type_name)
      ->default_str(option.presence == Presence::kRequired ? "" : binding.default_text);
}

CLI::Option* add_option(CLI::App& app, const CommandOption& option) {
  const Overloaded add_target{
      [&](bool* flag) { return app.add_flag(option.name, *flag, option.help); },
      [&](std::vector<std::string>* list) {
        // CLI11 would otherwise let "--target A" take the positional arguments that follow it.
        return app.add_option(option.name, *list, option.help)
            ->allow_extra_args(!option.name.starts_with('-'));
      },
      [&](const auto& target) { return add_value_option(app, option, bind_value(target)); }};
  return std::visit(add_target, option.target)->required(option.presence == Presence::kRequired);
}

void add_commands(CLI::App& parent, const std::vector<Command>& commands, const Command*& selected_command) {
  parent.require_subcommand(0, 1);
  for (const Command& command : commands) {
    CLI::App& app =
        *parent.add_subcommand(command.name, command.summary)->footer(command.details)->fallthrough();
    for (const CommandOption& option : command.options) add_option(app, option);
    if (command.subcommands.empty()) {
      app.callback([&] { selected_command = &command; });
    } else {
      add_commands(app, command.subcommands, selected_command);
    }
  }
}

void apply_log_level(const std::string& name) {
  constexpr std::array<std::string_view, 4> kNames{"debug", "info", "warning", "error"};
  const auto* const match = std::ranges::find(kNames, absl::AsciiStrToLower(name));
  if (match == kNames.end()) throw_invalid_input("expected debug, info, warning or error, found {:?}", name);
  set_log_level(static_cast<LogLevel>(match - kNames.begin()));
  setenv(kLogLevelVariable, name.c_str(), 1);  // For child processes.
}

// The part of the command line that was recognized, such as "hst ctl drain".
std::string get_command_path(const CLI::App& app) {
  const std::vector<CLI::App*> selected_apps = app.get_subcommands();
  return selected_apps.empty() ? app.get_name()
                               : app.get_name() + " " + get_command_path(*selected_apps.front());
}

void collect_names(const CLI::App& app, std::vector<std::string>& names) {
  for (const CLI::Option* option : app.get_options()) names.push_back(option->get_name());
  for (const CLI::App* subcommand : app.get_subcommands({})) {
    names.push_back(subcommand->get_name());
    if (subcommand->parsed()) collect_names(*subcommand, names);
  }
}

// CLI11 reports a misspelled option as a missing one, and lists unexpected arguments in reverse.
std::string describe_error(const CLI::App& app, const CLI::ParseError& error) {
  const std::vector<std::string> unexpected_arguments = app.remaining(true);
  if (unexpected_arguments.empty()) return error.what();
  std::vector<std::string> names;
  collect_names(app, names);
  std::erase(names, unexpected_arguments[0]);
  return fmt::format("unexpected argument {:?}{}", unexpected_arguments[0],
                     suggest_name(unexpected_arguments[0], names));
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Returns advice for the errno text in `message`, or an empty string.
const char* suggest_fix(std::string_view message) {
  constexpr std::pair<int, const char*> kFixes[] = {
      {EADDRINUSE, "; stop the process that \"ss -tulpn\" shows on that port, or use another port"},
      {EADDRNOTAVAIL, "; use an address of this machine (behind a NAT, set listen_address)"},
      {EACCES, "; run as a user that has access, or change the owner or the mode"},
      {EROFS, "; use a directory on a writable file system"},
      {ENOSPC, "; free disk space (log_retention_size limits a delivery log)"},
  };
  for (const auto& [error_number, fix] : kFixes) {
    if (message.find(std::strerror(error_number)) != std::string_view::npos) return fix;
  }
  return "";
}

int parse_and_run(const Command& program, int argument_count, const char* const* arguments) {
  CLI::App app{program.summary, program.name};
  app.get_formatter()->column_width(40);
  app.set_version_flag("--version", "hst " + std::string{get_program_version()});
  add_option(app, {"--log-level", apply_log_level, "debug, info (default), warning or error"})
      ->envname(kLogLevelVariable);
  for (const CommandOption& option : program.options) add_option(app, option);
  const Command* selected_command = program.subcommands.empty() ? &program : nullptr;
  add_commands(app, program.subcommands, selected_command);
  app.footer(program.details);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "{0}: {1}\nRun \"{0} --help\" for usage.\n", get_command_path(app),
               describe_error(app, error));
    return kExitInvalidInput;
  }
  if (selected_command != nullptr) return selected_command->run();
  fmt::print(stderr, "{}", app.help());
  return kExitInvalidInput;
}

// Otherwise the next file or socket would become a closed standard stream. The placeholder is open in the
// other direction, so each use still fails with EBADF.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY) < 0)
      throw_from_errno("cannot open /dev/null");
  }
}

}  // namespace

int run_command_line(const Command& program, int argument_count, const char* const* arguments) try {
  reserve_standard_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  const int exit_status = parse_and_run(program, argument_count, arguments);
  if (exit_status == kExitSuccess && std::fflush(stdout) != 0) throw_from_errno("cannot write to stdout");
  return exit_status;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "%s: %s%s\n", program.name.c_str(), exception.what(), suggest_fix(exception.what()));
  const auto* error = dynamic_cast<const Error*>(&exception);
  const bool is_invalid_input = error != nullptr && error->get_kind() == ErrorKind::kInvalidArgument;
  return is_invalid_input ? kExitInvalidInput : kExitFailure;
} catch (...) {
  std::fprintf(stderr, "%s: %s\n", program.name.c_str(), describe_current_exception().c_str());
  return kExitFailure;
}

std::string_view get_program_version() { return HST_VERSION; }

}  // namespace hst
