// The command `token`.

#include "cli/duration_option.h"
#include "cli/serve_command.h"
#include "cli/size_option.h"
#include "cli/terminal.h"
#include "format/keys.h"
#include "server/admin/endpoint_permissions.h"
#include "server/auth/authenticator.h"
#include "util/text.h"

namespace coldpage {
namespace {

struct TokenArguments {
  TokenGrant grant;
  bool is_read_only = false;
  bool is_data_only = false;
  bool allows_creation = false;
  std::vector<std::string> read_table_names;
  std::vector<std::string> write_table_names;
  std::vector<std::string> admin_scopes;
  Duration lifetime = std::chrono::hours(24);
};

std::shared_ptr<const SqlLimits> MakeSqlLimits(const TokenArguments& arguments) {
  std::map<std::string, bool> tables;
  for (const auto& name : arguments.read_table_names) tables[ConvertToLowerCase(name)] = false;
  for (const auto& name : arguments.write_table_names) tables[ConvertToLowerCase(name)] = true;
  if (!tables.empty()) return std::make_shared<const SqlLimits>(SqlLimits{std::move(tables)});
  return arguments.is_data_only ? std::make_shared<const SqlLimits>() : nullptr;
}

Status PrintToken(const TokenArguments& arguments) {
  TokenGrant grant = arguments.grant;
  if (!arguments.admin_scopes.empty()) {
    grant.kind = GrantKind::kAdmin;
    grant.scopes.insert(arguments.admin_scopes.begin(), arguments.admin_scopes.end());
  } else if (!grant.template_name.empty()) {
    grant.kind = GrantKind::kSignup;
    RETURN_IF_ERROR(ValidateDatabaseName(grant.template_name));
  } else if (arguments.allows_creation) {
    grant.kind = GrantKind::kCreation;
  } else {
    RETURN_IF_ERROR(ValidateDatabaseName(grant.database_name));
    grant.allows_writes = !arguments.is_read_only;
    grant.sql_limits = MakeSqlLimits(arguments);
  }
  const WallTime now = GetSystemRuntime().GetWallTime();
  grant.expiry_seconds = std::chrono::system_clock::to_time_t(now + arguments.lifetime);
  grant.issue_milliseconds = static_cast<uint64_t>(ToMilliseconds(now.time_since_epoch()));
  ASSIGN_OR_RETURN(const std::string token, CreateToken(GetCredentialsFromEnvironment(), grant));
  PrintLine("{}", token);
  return {};
}

}  // namespace

void AddTokenCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<TokenArguments>();
  TokenGrant& grant = arguments->grant;
  CLI::App& command = command_line.AddCommand(
      "token", "Print a token for one database, signed with COLDPAGE_JWT_KEY",
      [arguments] { return PrintToken(*arguments); });
  CLI::App& scope = *command.add_option_group("Scope")->require_option(1);
  CLI::Option* const name = scope.add_option("NAME", grant.database_name, "The database");
  scope.add_flag("--create-only", arguments->allows_creation,
                 "The token creates and imports new databases, and can use none");
  scope.add_option("--template", grant.template_name,
                   "The token only creates new databases as forks of this one");
  scope
      .add_option("--admin", arguments->admin_scopes,
                  "An admin token with these scopes, signed with COLDPAGE_TOKEN")
      ->type_name("SCOPE")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(std::vector<std::string>(kAdminScopes.begin(), kAdminScopes.end())))
      ->needs(command.add_option("--subject", grant.subject, "Names the holder in the audit log"));
  CLI::Option* const read_only =
      command.add_flag("--read-only", arguments->is_read_only, "The token allows no writes")
          ->needs(name);
  CLI::Option* const data_only = command
                                     .add_flag("--data-only", arguments->is_data_only,
                                               "The token can change rows, but not the schema")
                                     ->needs(name)
                                     ->excludes(read_only);
  const auto add_table_option = [&](const char* option_name, std::vector<std::string>& names,
                                    const char* description) {
    return command.add_option(option_name, names, description)
        ->type_name("TABLE")
        ->allow_extra_args(false)
        ->needs(name)
        ->excludes(data_only);
  };
  add_table_option("--read-table", arguments->read_table_names,
                   "Repeatable. The token can read this table, and use only the listed ones");
  add_table_option("--write-table", arguments->write_table_names,
                   "The same, and it can also change this table's rows")
      ->excludes(read_only);
  AddSizeOption(command, "--max-size", grant.max_bytes, "The size limit of those forks");
  command.get_option("--max-size")->needs(scope.get_option("--template"));
  AddDurationOption(command, "--expires-in", arguments->lifetime, "Default: 1d");
}

}  // namespace coldpage
