#include "server/migration/migration_plan.h"

#include <set>

#include "server/migration/migration_steps.h"
#include "server/migration/script_validation.h"
#include "sql/page_limit.h"

namespace coldpage {

Status CheckScript(const std::string& sql) {
  RETURN_IF_ERROR(ValidateScript(sql));
  PageLimitCheck page_limit;
  page_limit.AddSql(sql);
  return page_limit.GetStatus();
}

Result<MigrationStep> CreateMigrationStep(const MigrationPlan& plan) {
  const std::span migrations(plan.migrations);
  if (migrations.empty()) {
    return MigrationStep(std::bind_front(ApplyMigration, Migration(plan.sql, plan.migration_id)));
  }
  const std::string& id = plan.marked_id.empty() ? plan.baseline_id : plan.marked_id;
  if (id.empty()) {
    return MigrationStep(std::bind_front(ApplyNextMigration, migrations, plan.allows_out_of_order));
  }
  const size_t index =
      std::ranges::find(migrations, id, &DirectoryMigration::id) - migrations.begin();
  if (index == migrations.size()) {
    return MakeError(StatusCode::kNotFound,
                     "the directory has no migration with the id {:?}; its last id is {:?}", id,
                     migrations.back().id);
  }
  return MigrationStep(std::bind_front(MarkMigrationsApplied, migrations,
                                       plan.marked_id.empty() ? 0 : index, index));
}

MigrationRecordFilter CreateRecordFilter(const MigrationPlan& plan) {
  std::set<std::string> ids;
  std::set<std::string> sql_hashes;
  if (plan.migrations.empty()) {
    const Migration script(plan.sql, plan.migration_id);
    ids.insert(script.ids.begin(), script.ids.end());
  }
  for (const DirectoryMigration& migration : plan.migrations) {
    ids.insert(migration.id);
    ids.insert(migration.alternative_ids.begin(), migration.alternative_ids.end());
    sql_hashes.insert(migration.sql_hashes.begin(), migration.sql_hashes.end());
  }
  return [ids = std::move(ids), sql_hashes = std::move(sql_hashes)](const std::string& id,
                                                                    const std::string& sql_hash) {
    return ids.contains(id) || sql_hashes.contains(sql_hash);
  };
}

}  // namespace coldpage
