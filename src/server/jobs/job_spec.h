#pragma once

#include <nlohmann/json_fwd.hpp>

#include "db/lifecycle/bulk_restore.h"
#include "server/migration/migration_plan.h"

namespace coldpage {

enum class JobKind { kSql, kRestore, kVerify, kCleanup };

inline constexpr uint64_t kMaxJobConcurrency = 32;
inline constexpr uint64_t kMaxJobFailureCount = 10'000;

// An operation on many databases.
struct JobSpec {
  JobKind kind = JobKind::kSql;
  std::vector<std::string> name_patterns;  // Empty selects every database.
  NameShard shard;
  MigrationPlan migration;       // kSql.
  std::string version_selector;  // kSql, for a query.
  RestoreTarget restore;         // kRestore.

  // These apply if nodes execute it. The first two are for each node.
  uint64_t concurrency = 8;
  double max_items_per_second = 10;
  uint64_t max_failure_count = 10;
};

// The name is that of the command: "sql", "restore", "verify" or "gc".
std::string_view GetJobKindName(JobKind kind);
std::optional<JobKind> ParseJobKind(std::string_view name);

// The JSON is the body of POST /admin/jobs/KIND. An unknown field is an error.
nlohmann::json ConvertSpecToJson(const JobSpec& spec);
Result<JobSpec> ParseJobSpec(JobKind kind, const nlohmann::json& json);

}  // namespace coldpage
