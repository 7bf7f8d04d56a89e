#pragma once

#include "server/query/query_runner.h"

namespace coldpage {

// Writes one version of a database as a script in the format of the sqlite3 shell's .dump. It reads
// on this node, whichever owns the database, in one transaction. `make_query` returns a query
// without a pipeline, once for each statement. `write` may block.
Status DumpDatabase(QueryRunner& runner, const std::function<PipelineRequest()>& make_query,
                    const BodyConsumer& write);

}  // namespace coldpage
