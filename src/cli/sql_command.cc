#include <iostream>
#include <iterator>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/migration.h"
#include "cli/script.h"
#include "cli/script_output.h"
#include "cli/script_validation.h"
#include "db/lifecycle.h"
#include "server/api/api_error.h"

namespace coldpage {
namespace {

struct SqlArguments {
  std::optional<std::string> first_positional;
  std::optional<std::string> second_positional;
  bool prints_json = false;
  bool selects_all = false;
  std::string migration_id;
  ConnectionOptions connection{.reads_section_bundle = true};
  BulkOptions bulk;
};

std::string ReadSql(const std::string& argument) {
  if (argument != "-") return argument;
  return {std::istreambuf_iterator<char>(std::cin), {}};
}

struct ScriptOutcome {
  Status status;
  bool has_effect = false;  // A commit was saved, or a row was printed.
};

ScriptOutcome RunScript(Engine& engine, const std::string& database_name, const std::string& sql,
                        const ConnectionOptions& options, bool takes_writer_lock,
                        RowPrinter& printer) {
  const auto connection = Connection::Open(engine, database_name, options);
  if (!connection.ok()) return {connection.status()};
  ScriptOutput output(**connection, printer);
  const Status status = RunRequest(**connection, sql, {}, [&] {
    return RunStatements(**connection, sql, [&](sqlite3_stmt* row) { output.AddRow(row); },
                         {.takes_writer_lock = takes_writer_lock,
                          .defers_commits = true,
                          .finish_statement = [&] { output.FinishStatement(); }});
  });
  output.PrintSavedRows();
  const bool has_rows = output.HasPrintedRows();
  const auto commit_count = (*connection)->GetSavedCommitCount();
  if (status.ok() || commit_count == 0) return {status, has_rows};
  if (!IsRetryableByClient(status.code())) {
    return {status.AddContext(fmt::format("after {} saved commits", commit_count)), true};
  }
  // Repeating the script would save those commits again.
  return {MakeError(StatusCode::kPartiallySaved,
                    "the first {} commits of the script are saved; the next transaction failed "
                    "with {}",
                    commit_count, status.ToString()),
          true};
}

Status RunOnDatabase(Engine& engine, LeasedEngine& leased_engine, const std::string& database_name,
                     const std::string& sql, const ConnectionOptions& options,
                     RowPrinter& printer) {
  const ScriptOutcome outcome = RunScript(engine, database_name, sql, options, false, printer);
  if (outcome.status.code() != StatusCode::kFenced || outcome.has_effect) return outcome.status;
  ASSIGN_OR_RETURN(Engine* const retry_engine, leased_engine.GetEngine());
  return RunScript(*retry_engine, database_name, sql, options, true, printer).status;
}

Status RunOnAllDatabases(Engine& engine, LeasedEngine& leased_engine, const Migration& migration,
                         const BulkOptions& options, RowPrinter& printer) {
  std::vector<std::string> names;
  RETURN_IF_ERROR(ListDatabases(engine, [&](const std::string& name) {
    names.push_back(name);
    return Status();
  }));
  return RunBulkJob(names, options, {"sql", "this migration id is already applied"},
                    [&](const std::string& name) {
                      return ApplyMigration(engine, leased_engine, name, migration, printer);
                    });
}

Status RunSql(Engine& engine, LeasedEngine& leased_engine, SqlArguments& arguments) {
  const auto& [first, second] = std::tie(arguments.first_positional, arguments.second_positional);
  if (!first || arguments.selects_all == second.has_value()) {
    return {StatusCode::kInvalidArgument, "expected 'sql NAME SQL' or 'sql --all SQL'"};
  }
  const std::string sql = ReadSql(second ? *second : *first);
  RETURN_IF_ERROR(ValidateScript(sql));
  // Standard output holds rows only.
  RETURN_IF_ERROR(
      ReportSelectedVersion(engine, *first, arguments.connection.version_selector, stderr));
  RowPrinter printer(arguments.prints_json);
  Status status =
      second ? RunOnDatabase(engine, leased_engine, *first, sql, arguments.connection, printer)
             : RunOnAllDatabases(engine, leased_engine, Migration(sql, arguments.migration_id),
                                 arguments.bulk, printer);
  printer.Finish(status.ok());
  return status;
}

}  // namespace

void AddSqlCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<SqlArguments>();
  CLI::App& command = command_line.AddCommand(
      "sql", "Run SQL on one database, or on all of them", [&command_line, arguments] {
        return RunWithEngines(command_line, {}, [&](Engine& engine, LeasedEngine& leased_engine) {
          return RunSql(engine, leased_engine, *arguments);
        });
      });
  command.add_option("NAME", arguments->first_positional, "The database. Omit it with --all");
  command.add_option("SQL", arguments->second_positional, "Statements, or - for standard input");
  command.add_flag("--json", arguments->prints_json, "Print one array of row objects");
  AddVersionOption(command, arguments->connection.version_selector);
  CLI::Option* all =
      command.add_flag("--all", arguments->selects_all, "Run one transaction on each database")
          ->excludes("--at");
  command
      .add_option("--migration-id", arguments->migration_id,
                  "Writes are applied to each database once for each id. Default: a hash of SQL")
      ->check(RefuseEmptyValue)
      ->needs(all);
  AddBulkOptions(command, arguments->bulk);
}

}  // namespace coldpage
