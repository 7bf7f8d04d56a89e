#pragma once

#include "snapshot/snapshot.h"
#include "tests/simulator/sql/request.h"

namespace coldpage::simulator {

// Writes a SQLite file with the empty table `log`, and the view `appender`. An update of the view
// appends its token to the table.
void CreateLogFile(const std::string& path);

// Gives each later SQLite connection the function append_token(token). Like FTS3's optimize(), it
// writes inside a SELECT, which no analysis of the SQL text can detect.
void RegisterAppendFunction();

// Returns the rows of the table in the order of their insertion. Blocks.
Result<std::vector<Row>> ReadLogRows(Snapshot& snapshot);

}  // namespace coldpage::simulator
