#include "server/jobs/job_spec.h"

#include <nlohmann/json.hpp>
#include <set>

#include "sql/analysis.h"

namespace coldpage {
namespace {

constexpr std::array<std::string_view, 4> kJobKindNames = {"sql", "restore", "verify", "gc"};

void VisitSpecFields(auto& spec, const auto& visit) {
  visit("match", spec.name_patterns);
  visit("shard_index", spec.shard.index);
  visit("shard_count", spec.shard.count);
  visit("concurrency", spec.concurrency);
  visit("rate", spec.max_items_per_second);
  visit("max_failures", spec.max_failure_count);
  if (spec.kind == JobKind::kRestore) {
    visit("at", spec.restore.time);
    visit("undo", spec.restore.undone_run_id);
  }
  if (spec.kind != JobKind::kSql) return;
  visit("sql", spec.migration.sql);
  visit("at", spec.version_selector);
  visit("migration_id", spec.migration.migration_id);
  visit("migrations", spec.migration.migrations);
  visit("mark_applied", spec.migration.marked_id);
  visit("baseline", spec.migration.baseline_id);
  visit("allow_out_of_order", spec.migration.allows_out_of_order);
}

Status CheckMigrationId(const std::string& id) {
  if (id.find('\0') == std::string::npos) return {};
  return {StatusCode::kInvalidArgument, "a migration id cannot have a NUL character"};
}

Status CheckMigrationPlan(const MigrationPlan& plan) {
  const bool has_directory_option =
      !plan.marked_id.empty() || !plan.baseline_id.empty() || plan.allows_out_of_order;
  if (plan.migrations.empty() ? !HasStatement(plan.sql) || has_directory_option
                              : !plan.sql.empty() || !plan.migration_id.empty()) {
    return {StatusCode::kInvalidArgument,
            "expected either sql, with an optional migration_id, or migrations and their options"};
  }
  RETURN_IF_ERROR(CheckScript(plan.sql));
  RETURN_IF_ERROR(CheckMigrationId(plan.migration_id));
  std::set<std::string> ids;
  for (const DirectoryMigration& migration : plan.migrations) {
    RETURN_IF_ERROR(CheckMigrationId(migration.id));
    if (migration.id.empty() || !ids.insert(migration.id).second || migration.sql_hashes.empty()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the migration {:?} needs a unique id, and a hash", migration.id);
    }
    RETURN_IF_ERROR(CheckScript(migration.sql).AddContext("migration " + migration.id));
  }
  return CreateMigrationStep(plan).status();
}

Status CheckJobLimits(const JobSpec& spec) {
  if (spec.concurrency >= 1 && spec.concurrency <= kMaxJobConcurrency &&
      spec.max_items_per_second >= 0.001 && spec.max_failure_count <= kMaxJobFailureCount &&
      spec.shard.index < spec.shard.count) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "on nodes, the concurrency (--jobs) is from 1 to {}, the rate at least 0.001, "
                   "max_failures at most {}, and shard_index below shard_count",
                   kMaxJobConcurrency, kMaxJobFailureCount);
}

}  // namespace

// nlohmann::json finds these two by their names.
// NOLINTNEXTLINE(readability-identifier-naming)
static void to_json(nlohmann::json& json, const DirectoryMigration& migration) {
  json = {{"id", migration.id},
          {"sql", migration.sql},
          {"alternative_ids", migration.alternative_ids},
          {"sql_hashes", migration.sql_hashes},
          {"ambiguity", migration.ambiguity.message()},
          {"is_drizzle", migration.is_drizzle},
          {"file_sha256", migration.file_sha256},
          {"journal_time", migration.journal_time}};
}

// NOLINTNEXTLINE(readability-identifier-naming)
static void from_json(const nlohmann::json& json, DirectoryMigration& migration) {
  json.at("id").get_to(migration.id);
  json.at("sql").get_to(migration.sql);
  migration.alternative_ids = json.value("alternative_ids", migration.alternative_ids);
  migration.sql_hashes = json.value("sql_hashes", Migration(migration.sql).sql_hashes);
  migration.is_drizzle = json.value("is_drizzle", false);
  migration.file_sha256 = json.value("file_sha256", "");
  migration.journal_time = json.value("journal_time", "");
  if (const std::string ambiguity = json.value("ambiguity", ""); !ambiguity.empty()) {
    migration.ambiguity = {StatusCode::kInvalidArgument, ambiguity};
  }
}

std::string_view GetJobKindName(JobKind kind) {
  return kJobKindNames.at(static_cast<size_t>(kind));
}

std::optional<JobKind> ParseJobKind(std::string_view name) {
  const size_t index = std::ranges::find(kJobKindNames, name) - kJobKindNames.begin();
  if (index == kJobKindNames.size()) return std::nullopt;
  return static_cast<JobKind>(index);
}

nlohmann::json ConvertSpecToJson(const JobSpec& spec) {
  nlohmann::json json;
  VisitSpecFields(spec, [&](const char* name, const auto& value) { json[name] = value; });
  if (spec.name_patterns.empty()) json.erase("match");
  return json;
}

Result<JobSpec> ParseJobSpec(JobKind kind, const nlohmann::json& json) {
  if (!json.is_object()) return Status(StatusCode::kInvalidArgument, "expected a JSON object");
  JobSpec spec{.kind = kind};
  for (const auto& field : json.items()) {
    bool is_known = false;
    // The conversion would wrap a negative number, and truncate a fraction.
    if (field.value().is_number() && !field.value().is_number_unsigned() && field.key() != "rate") {
      return MakeError(StatusCode::kInvalidArgument, "{:?} cannot be negative or a fraction",
                       field.key().substr(0, 40));
    }
    try {
      VisitSpecFields(spec, [&](const char* name, auto& value) {
        if (field.key() != name) return;
        is_known = true;
        field.value().get_to(value);
      });
    } catch (const nlohmann::json::exception& exception) {
      return MakeError(StatusCode::kInvalidArgument, "{}: {}", field.key(), exception.what());
    }
    if (!is_known) {
      return MakeError(StatusCode::kInvalidArgument, "a {} job has no field {:?}",
                       GetJobKindName(kind), field.key().substr(0, 40));
    }
  }
  if (json.contains("match") && spec.name_patterns.empty()) {
    return Status(StatusCode::kInvalidArgument, "match is empty; omit it to select every database");
  }
  RETURN_IF_ERROR(CheckJobLimits(spec));
  if (kind == JobKind::kSql) RETURN_IF_ERROR(CheckMigrationPlan(spec.migration));
  return spec;
}

}  // namespace coldpage
