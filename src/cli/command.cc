#include "cli/command.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <charconv>
#include <cmath>
#include <cstdio>

#include "base/size.h"
#include "base/version.h"
#include "cli/output.h"
#include "config/cluster_config.h"

namespace epochfs {
namespace {

constexpr int kUsageExitCode = 2;
constexpr int kBlocklistedExitCode = 3;  // packaging/epochfs@.service does not restart after it.

// Parses a non-negative decimal number. CLI11's own conversion wraps "-1" to the largest unsigned
// value and reads "010" as octal, either of which would name the wrong record or instance.
template <typename Number>
Result<Number> ParseNumber(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc::result_out_of_range) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is out of range", text);
  }
  if (error != std::errc{} || end != text.end() || text.starts_with('-') ||
      !std::isfinite(number)) {
    return MakeError(ErrorCode::kInvalidArgument, "expected a non-negative {}, got {:?}",
                     std::is_integral_v<Number> ? "integer" : "number", text);
  }
  return number;
}

// Adds an option whose text `parse` converts to the value of `variable`.
template <typename Target, typename Value>
CLI::Option* AddParsedOption(CLI::App& app, const std::string& name, Target* variable,
                             Result<Value> (*parse)(std::string_view)) {
  return app.add_option_function<std::string>(name, [=](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    *variable = *value;
  });
}

// An empty argument is usually an unset shell variable, and must not select a default.
std::string CheckNotEmpty(const std::string& text) {
  return text.empty() ? "expected a non-empty value" : "";
}

CLI::Option* BindVariable(CLI::App& app, const std::string& name, std::string* variable) {
  return app.add_option(name, *variable)->default_str(*variable)->check(CheckNotEmpty);
}

CLI::Option* BindVariable(CLI::App& app, const std::string& name,
                          std::vector<std::string>* variable) {
  return app.add_option(name, *variable)->delimiter(',');
}

template <typename Number>
CLI::Option* BindVariable(CLI::App& app, const std::string& name, Number* variable) {
  return AddParsedOption(app, name, variable, ParseNumber<Number>)
      ->type_name("NUMBER")
      ->default_str(*variable == 0 ? "" : fmt::format("{}", *variable));
}

template <typename Number>
CLI::Option* BindVariable(CLI::App& app, const std::string& name, std::optional<Number>* variable) {
  return AddParsedOption(app, name, variable, ParseNumber<Number>)->type_name("NUMBER");
}

}  // namespace

Option Option::SetRequired() { return Option(option_->required()); }

Option Option::SetRange(double minimum, double maximum) {
  return Option(option_->check([=](const std::string& text) {
    const Result<double> value = ParseNumber<double>(text);
    if (value && *value >= minimum && *value <= maximum) return std::string();
    return fmt::format("expected a number from {} to {}, got {:?}", minimum, maximum, text);
  }));
}

Option Option::SetChoices(const std::vector<std::string>& choices) {
  return Option(option_->check(CLI::IsMember(choices)));
}

Option Option::SetDependentOn(Option other) { return Option(option_->needs(other.option_)); }

Option Option::SetExclusiveWith(Option other) { return Option(option_->excludes(other.option_)); }

Option Option::SetOneArgumentPerUse() { return Option(option_->allow_extra_args(false)); }

Command Command::AddCommand(const std::string& name, const std::string& description,
                            const std::string& example) {
  app_->require_subcommand(/*min=*/0, /*max=*/1);
  return {app_->add_subcommand(name, description)->footer("Example:\n  " + example),
          selected_handler_};
}

Option Command::AddOption(const std::string& name, Variable variable,
                          const std::string& description) {
  CLI::Option* const option =
      std::visit([&](auto* target) { return BindVariable(*app_, name, target); }, variable);
  return Option(option->description(description));
}

Option Command::AddSizeOption(const std::string& name, SizeVariable variable,
                              const std::string& description) {
  CLI::Option* const option = std::visit(
      [&](auto* target) { return AddParsedOption(*app_, name, target, ParseSize); }, variable);
  if (uint64_t* const* size = std::get_if<uint64_t*>(&variable); size != nullptr && **size != 0) {
    option->default_str(FormatExactSize(**size));
  }
  return Option(option->type_name("SIZE")->description(description));
}

Option Command::AddFlag(const std::string& name, bool* variable, const std::string& description) {
  return Option(app_->add_flag(name, *variable, description));
}

void Command::AddJsonFlag(bool* is_json) {
  AddFlag("--json", is_json, "Print only JSON on standard output");
}

Option Command::AddConfigOption(std::string* config_path) {
  return AddOptionalConfigOption(config_path).SetRequired();
}

Option Command::AddOptionalConfigOption(std::string* config_path) {
  return Option(app_->add_option("--config", *config_path, "The cluster's epochfs.toml")
                    ->type_name("FILE")
                    ->check(CheckNotEmpty)
                    ->envname(kConfigEnvironmentVariable));
}

void Command::SetUntypedHandler(Handler handler) {
  app_->callback([selected_handler = selected_handler_, handler = std::move(handler)] {
    // A subcommand's callback runs before that of its parent.
    if (!*selected_handler) *selected_handler = handler;
  });
}

int Command::RunProgram(int argc, const char* const* argv, void (*add_commands)(Command root)) {
  CLI::App app("EpochFS: a shared file system with epoch-gated capabilities and a change feed",
               "epochfs");
  app.footer("Example:\n  epochfs cluster up /tmp/cluster");
  app.set_version_flag("--version", fmt::format("epochfs {}", GetVersion()));
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    const bool is_config_missing = std::string_view(error.what()) == "--config is required";
    return fmt::format("epochfs: {}{}\nRun with --help for the usage.\n", error.what(),
                       is_config_missing ? " unless EPOCHFS_CONFIG is set" : "");
  });
  Handler handler;
  add_commands({&app, &handler});
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  if (!handler) {
    fmt::print(stderr, "epochfs: a command is required\n\n{}", app.help());
    return kUsageExitCode;
  }
  Status status = handler();
  if (status) status = FlushStandardOutput();
  if (status) return EXIT_SUCCESS;
  fmt::print(stderr, "epochfs: {}\n", status.error().message);
  return HasErrorCode(status, ErrorCode::kBlocklisted) ? kBlocklistedExitCode : EXIT_FAILURE;
}

}  // namespace epochfs
