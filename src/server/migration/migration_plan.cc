#include "server/migration/migration_plan.h"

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

}  // namespace coldpage
