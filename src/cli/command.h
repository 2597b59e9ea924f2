// Declares commands and options. Only command.cc includes CLI11, which is slow to compile.
//
//   struct EvictArguments {
//     std::string config_path;
//     uint64_t instance_id = 0;
//   };
//   Task<Status> RunEvict(SystemRuntime& runtime, const EvictArguments& arguments);
//
//   Command evict = group.AddCommand("evict", "Evict a client", "epochfs client evict 17");
//   EvictArguments& arguments = evict.SetHandler(RunEvict);
//   evict.AddOption("INSTANCE_ID", &arguments.instance_id, "From `client list`").SetRequired();
//   evict.AddConfigOption(&arguments.config_path);
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "runtime/system_runtime.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace epochfs {

// A handle to one option or positional argument.
class Option {
 public:
  explicit Option(CLI::Option* option) : option_(option) {}

  Option SetRequired();
  Option SetRange(double minimum, double maximum);  // Inclusive.
  Option SetChoices(const std::vector<std::string>& choices);
  Option SetExclusiveWith(Option other);
  Option SetDependentOn(Option other);
  Option SetOneArgumentPerUse();  // For a list that a positional argument may follow.

 private:
  CLI::Option* option_;
};

// A handle to one command or group of commands.
class Command {
 public:
  // A list takes several arguments, each of which may be comma-separated.
  using Variable = std::variant<std::string*, std::vector<std::string>*, double*, uint32_t*,
                                uint64_t*, std::optional<uint32_t>*, std::optional<uint64_t>*>;
  using SizeVariable = std::variant<uint64_t*, std::optional<uint64_t>*>;
  using Handler = std::function<Status()>;

  // Adds a group, such as `cluster`, or a command. `example` is a complete command line.
  Command AddCommand(const std::string& name, const std::string& description,
                     const std::string& example);

  // `name` is "--long", "-s,--long", or "UPPERCASE" for a positional argument. The variable's
  // current value is the default.
  Option AddOption(const std::string& name, Variable variable, const std::string& description);
  // The same for a value that ParseSize accepts.
  Option AddSizeOption(const std::string& name, SizeVariable variable,
                       const std::string& description);
  Option AddFlag(const std::string& name, bool* variable, const std::string& description);
  // Adds --json.
  void AddJsonFlag(bool* is_json);
  // Adds --config, which is required unless EPOCHFS_CONFIG is set.
  Option AddConfigOption(std::string* config_path);
  // The same for a command that also works without a configuration.
  Option AddOptionalConfigOption(std::string* config_path);

  // Sets the function that runs after parsing, and returns the arguments that it will receive. If
  // it fails, the process prints the error's message on standard error and exits with 1.
  template <typename Arguments>
  Arguments& SetHandler(Status (*handler)(const Arguments&)) {
    const auto arguments = std::make_shared<Arguments>();
    SetUntypedHandler([handler, arguments] { return handler(*arguments); });
    return *arguments;
  }
  // The same for a coroutine, which runs on a new event loop.
  template <typename Arguments>
  Arguments& SetHandler(Task<Status> (*handler)(SystemRuntime&, const Arguments&)) {
    const auto arguments = std::make_shared<Arguments>();
    SetUntypedHandler([handler, arguments] {
      const std::unique_ptr<SystemRuntime> runtime = SystemRuntime::Create();
      return runtime->Run(handler(*runtime, *arguments));
    });
    return *arguments;
  }

  // Calls `add_commands` with the root command, parses `argv`, runs the selected handler, and
  // returns the exit code: 0, 1 if the handler failed, 2 for a usage error, or 3 for kBlocklisted.
  static int RunProgram(int argc, const char* const* argv, void (*add_commands)(Command root));

 private:
  Command(CLI::App* app, Handler* selected_handler)
      : app_(app), selected_handler_(selected_handler) {}
  void SetUntypedHandler(Handler handler);

  CLI::App* app_;
  Handler* selected_handler_;
};

}  // namespace epochfs
