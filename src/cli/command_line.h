#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>

#include "util/status.h"

namespace coldpage {

// Parses the arguments of `coldpage` and runs the selected command.
class CommandLine {
 public:
  CommandLine();

  // Adds a subcommand, to which the caller adds its options. `run` is called after parsing. An
  // error that it returns is printed, and selects the exit code.
  CLI::App& AddCommand(const std::string& name, const std::string& description,
                       std::function<Status()> run) {
    return AddCommand(application_, name, description, std::move(run));
  }
  // Likewise, inside a result of AddCommandGroup.
  CLI::App& AddCommand(CLI::App& group, const std::string& name, const std::string& description,
                       std::function<Status()> run);
  CLI::App& AddCommandGroup(const std::string& name, const std::string& description);

  // Logs each run of `command` for which `is_action` is null or returns true: those that change or
  // export something, as the admin API does.
  void LogAsAdminAction(const CLI::App& command, std::function<bool()> is_action = nullptr) {
    admin_action_checks_[&command] = std::move(is_action);
  }

  // The value of --store, for OpenObjectStore. Empty if it was not given. Valid after parsing.
  const std::string& GetStoreUrl() const { return store_url_; }

  // Returns the exit code of the process.
  int Run(int argument_count, const char* const* arguments);

 private:
  bool IsAdminAction() const;

  CLI::App application_;
  std::map<const CLI::App*, std::function<bool()>> admin_action_checks_;
  std::string store_url_;
  std::vector<std::string> sqlite_extensions_;
  std::function<Status()> selected_command_;
};

// An option check. An unset shell variable must not select the option's default.
std::string RefuseEmptyValue(const std::string& value);

}  // namespace coldpage
