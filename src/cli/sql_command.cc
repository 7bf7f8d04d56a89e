#include <atomic>
#include <cstdio>
#include <filesystem>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/migration_job.h"
#include "cli/script_output.h"
#include "cli/transfer_meter.h"
#include "server/api/api_error.h"
#include "server/migration/script.h"
#include "server/migration/script_validation.h"
#include "sql/analysis.h"

namespace coldpage {
namespace {

struct SqlArguments {
  std::optional<std::string> first_positional;
  std::optional<std::string> second_positional;
  bool prints_json = false;
  bool selects_all = false;
  ConnectionOptions connection{.reads_section_bundle = true};
  MigrationJob job;
};

Result<std::string> ReadSql(const std::string& argument) {
  if (argument != "-") return argument;
  std::string sql;
  for (char buffer[BUFSIZ]; std::feof(stdin) == 0;) {
    const size_t byte_count = std::fread(buffer, 1, sizeof(buffer), stdin);
    if (std::ferror(stdin) != 0) {
      return MakeError(StatusCode::kIoError, "{}; no SQL was run, so pass it again from a file",
                       MakeErrnoError("read standard input").message());
    }
    sql.append(buffer, byte_count);
  }
  return sql;
}

struct ScriptOutcome {
  Status status;
  bool has_effect = false;  // A commit was saved, or a row was printed.
};

ScriptOutcome RunScript(Engine& engine, const std::string& database_name, const std::string& sql,
                        const ConnectionOptions& options, bool takes_writer_lock,
                        RowPrinter& printer, std::atomic<bool>& has_later_write) {
  const auto connection = Connection::Open(engine, database_name, options);
  if (!connection.ok()) return {connection.status()};
  ScriptOutput output(**connection, printer);
  std::vector<size_t> commit_end_offsets;
  const size_t last_write_offset = sql.size() - MeasureSuffixFromLastWrite(sql);
  has_later_write = last_write_offset != 0;
  const auto finish_statement = [&](size_t end_offset) {
    has_later_write = end_offset < last_write_offset;
    const uint64_t commit_count =
        (*connection)->GetSavedCommitCount() + (*connection)->GetUnsavedCommitCount();
    if (commit_count > commit_end_offsets.size())
      commit_end_offsets.resize(commit_count, end_offset);
    return output.FinishStatement();
  };
  TransferMeter meter("sql", engine.GetScheduler());
  const auto add_row = [&](sqlite3_stmt* row) {
    meter.Stop();
    output.AddRow(row);
  };
  const Status status = RunRequest(**connection, sql, {}, [&] {
    return RunStatements(**connection, sql, add_row,
                         {.takes_writer_lock = takes_writer_lock,
                          .defers_commits = true,
                          .finish_statement = finish_statement});
  });
  meter.Stop();
  output.PrintSavedRows();
  const bool has_rows = output.HasPrintedRows();
  const auto commit_count = (*connection)->GetSavedCommitCount();
  if (status.ok() || commit_count == 0) return {status, has_rows};
  commit_end_offsets.resize(std::min<size_t>(commit_count, commit_end_offsets.size()));
  const std::string position =
      commit_end_offsets.empty()
          ? ""
          : fmt::format("; the last saved statement ends on line {}, at byte {}",
                        GetLineNumber(sql, commit_end_offsets.back() - 1),
                        commit_end_offsets.back());
  if (!IsRetryableByClient(status.code())) {
    return {MakeError(status.code(), "after {} saved commits: {}{}", commit_count, status.message(),
                      position),
            true};
  }
  // Repeating the script would save those commits again.
  return {MakeError(StatusCode::kPartiallySaved,
                    "the first {} commits of the script are saved; the next transaction failed "
                    "with {}{}",
                    commit_count, status.ToString(), position),
          true};
}

Status RunOnDatabase(Engine& engine, LeasedEngine& leased_engine, const std::string& database_name,
                     const std::string& sql, const ConnectionOptions& options, RowPrinter& printer,
                     std::atomic<bool>& has_later_write) {
  const ScriptOutcome outcome =
      RunScript(engine, database_name, sql, options, false, printer, has_later_write);
  if (outcome.status.code() != StatusCode::kFenced || outcome.has_effect) return outcome.status;
  ASSIGN_OR_RETURN(Engine* const retry_engine, leased_engine.GetEngine());
  return RunScript(*retry_engine, database_name, sql, options, true, printer, has_later_write)
      .status;
}

// Sets the database name and the SQL of `arguments.job`.
Status ResolvePositionals(SqlArguments& arguments) {
  MigrationJob& job = arguments.job;
  const auto& [first, second] = std::tie(arguments.first_positional, arguments.second_positional);
  const bool takes_sql = job.directory.empty() && !job.prints_status;
  if (first.has_value() != (takes_sql || !arguments.selects_all) ||
      second.has_value() != (takes_sql && !arguments.selects_all)) {
    return {StatusCode::kInvalidArgument,
            takes_sql ? "expected 'sql NAME SQL' or 'sql --all SQL'"
                      : "--migrations and --status take either NAME or --all, and no SQL"};
  }
  if (!arguments.selects_all) job.database_name = first;
  if (!takes_sql) return {};
  std::string& script = job.arguments.spec.migration.sql;
  ASSIGN_OR_RETURN(script, ReadSql(second ? *second : *first));
  std::error_code error;
  if (std::string_view sql = script; ConsumeStatement(sql).kind == StatementKind::kInvalid &&
                                     std::filesystem::exists(script, error)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{:?} is a path, not SQL; pass '--migrations DIRECTORY' or '- < FILE'",
                     script);
  }
  return CheckScript(script);
}

// Keeps `has_later_write` true while a script has a write after its running statement.
Status RunSql(Engine& engine, LeasedEngine& leased_engine, SqlArguments& arguments,
              std::atomic<bool>& has_later_write) {
  RETURN_IF_ERROR(ResolvePositionals(arguments));
  MigrationJob& job = arguments.job;
  JobSpec& spec = job.arguments.spec;
  const bool is_script = job.database_name && spec.migration.migration_id.empty() &&
                         job.directory.empty() && !job.prints_status;
  if (is_script) {
    // Standard output holds rows only.
    RETURN_IF_ERROR(ReportSelectedVersion(engine, *job.database_name,
                                          arguments.connection.version_selector, stderr));
  }
  spec.version_selector = arguments.connection.version_selector;
  RowPrinter printer(arguments.prints_json);
  Status status = is_script
                      ? RunOnDatabase(engine, leased_engine, *job.database_name, spec.migration.sql,
                                      arguments.connection, printer, has_later_write)
                      : RunMigrationJob(engine, leased_engine, job, printer);
  printer.Finish(status.ok());
  return status;
}

}  // namespace

void AddSqlCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<SqlArguments>();
  CLI::App& command = command_line.AddCommand(
      "sql", "Run SQL or migrations on one database, or on all of them",
      [&command_line, arguments] {
        std::atomic<bool> has_later_write = false;
        EngineOptions options;
        options.expects_later_commit = [&] { return has_later_write.load(); };
        return RunWithEngines(command_line, std::move(options),
                              [&](Engine& engine, LeasedEngine& leased_engine) {
                                return RunSql(engine, leased_engine, *arguments, has_later_write);
                              });
      });
  command.add_option("NAME", arguments->first_positional, "The database. Omit it with --all");
  command.add_option("SQL", arguments->second_positional, "Statements, or - for standard input");
  command.add_flag("--json", arguments->prints_json, "Print one array of row objects");
  AddVersionOption(command, arguments->connection.version_selector);
  CLI::Option* all = command.add_flag("--all", arguments->selects_all,
                                      "Run on each database, SQL as one transaction");
  AddMigrationOptions(command, all, arguments->job);
}

}  // namespace coldpage
