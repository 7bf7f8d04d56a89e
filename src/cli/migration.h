#pragma once

// Runs SQL on a database at most once.
//
// If the SQL writes, its id goes into the table _coldpage_migrations of the same database, in the
// same transaction. A later attempt therefore learns the outcome of an earlier one from the
// database itself, after a crash or an unknown commit outcome too.

#include <string>
#include <vector>

#include "cli/bulk_job.h"
#include "cli/leased_engine.h"
#include "cli/row_printer.h"

namespace coldpage {

struct Migration {
  std::string sql;
  std::string id;  // Empty for a hash of `sql`.
};

// Prints the rows of the SQL after its commit. Retries conflicts and unknown outcomes, with
// `leased_engine` once an attempt was fenced.
Result<ItemOutcome> ApplyMigration(Engine& engine, LeasedEngine& leased_engine,
                                   const std::string& database_name, const Migration& migration,
                                   RowPrinter& printer);

}  // namespace coldpage
