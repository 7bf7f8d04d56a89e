#pragma once

// The work of a JobSpec, which commands and nodes share. Every function blocks.

#include "server/jobs/job_spec.h"

namespace coldpage {

// Returns the databases that `spec` can affect, in hash order. A pattern that matches no name is
// kNotFound, and so is the undo of an unknown run. Only a restore uses `handle_unreadable`.
Result<std::vector<std::string>> SelectDatabases(
    Engine& engine, const JobSpec& spec,
    const UnreadableDatabaseHandler& handle_unreadable = nullptr);

// Calls `run`. If the database was not open before, it then finishes the flush or compaction that
// `run` has made due, and closes the database, so that a bulk operation leaves no work or memory.
Result<ItemOutcome> RunAndCloseDatabase(Engine& engine, const std::string& database_name,
                                        const std::function<Result<ItemOutcome>()>& run);

// `outcome` is that of an operation on a listed name. Replaces kNoSuchDatabase by kSkipped if the
// database was deleted, and by kCorrupt if the store has lost its manifest.
Result<ItemOutcome> SkipDeletedDatabase(Engine& engine, const std::string& database_name,
                                        Result<ItemOutcome> outcome);

// Thread-safe.
class JobOperation {
 public:
  static Result<std::shared_ptr<const JobOperation>> Create(JobSpec spec, uint64_t run_id);
  JobOperation(JobSpec spec, uint64_t run_id) : spec_(std::move(spec)), run_id_(run_id) {}

  const JobSpec& GetSpec() const { return spec_; }
  // Repeating it, in any process and after any outcome, applies no write a second time.
  Result<ItemOutcome> RunOnDatabase(MigrationContext context,
                                    const std::string& database_name) const;

 private:
  Result<ItemOutcome> RunSql(const MigrationContext& context,
                             const std::string& database_name) const;
  Result<ItemOutcome> Restore(const MigrationContext& context,
                              const std::string& database_name) const;

  const JobSpec spec_;
  const uint64_t run_id_;
  MigrationStep step_;  // Refers to `spec_`.
  MigrationRecordFilter record_filter_;
};

}  // namespace coldpage
