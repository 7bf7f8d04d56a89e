#pragma once

#include <functional>

#include "cli/command_line.h"
#include "cluster/peer_transport.h"
#include "db/engine/leased_engine.h"

namespace coldpage {

// Opens the selected store, calls `run` with an engine for an unleased writer, and shuts it down.
Status RunWithEngine(const CommandLine& command_line, EngineOptions options,
                     const std::function<Status(Engine&)>& run);

// The same, for a command that can repeat a fenced transaction under a lease.
Status RunWithEngines(const CommandLine& command_line, EngineOptions options,
                      const std::function<Status(Engine&, LeasedEngine&)>& run);

// Adds a command that runs with such an engine, with default options.
CLI::App& AddEngineCommand(CommandLine& command_line, const std::string& name,
                           const std::string& description, std::function<Status(Engine&)> run);

// For a command that chooses join index sections. A failure costs only sections, and is logged.
void LoadObservedColumns(Engine& engine);

// Returns the nodes whose lease is not revoked.
Result<std::vector<Member>> ListRunningNodes(Engine& engine);

// Adds --all. The positional arguments with those names are required exactly without it.
CLI::Option* AddAllFlag(CLI::App& command, bool& selects_all,
                        const std::vector<std::string>& positional_names,
                        const std::string& description);
// Adds the required positional argument NAME.
void AddDatabaseArgument(CLI::App& command, std::string& database_name);
// Adds --at, which selects a retained version.
void AddVersionOption(CLI::App& command, std::string& version_selector);
// Unless `version_selector` is empty, resolves it to a number and names that version on `stream`.
Status ReportSelectedVersion(Engine& engine, const std::string& database_name,
                             std::string& version_selector, std::FILE* stream);

}  // namespace coldpage
