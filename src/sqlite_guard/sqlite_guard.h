#pragma once

// Bounds the stack and the CPU time of every SQLite connection in the process, with no change to
// SQLite's functions or plans (journal/sqlite-guard.md).
//
// A call that exhausts its thread's stack, that a StatementWatch stops, or in which SQLite
// dereferences a null pointer is left by a jump. Its connection is then abandoned: its data
// structures can be inconsistent, so SQLite never runs on it again. That call and every later
// prepare, step and exec fail with SQLITE_TOOBIG, SQLITE_INTERRUPT or SQLITE_INTERNAL, or with
// SQLITE_NOMEM if the MemoryChargeFunction refused its stack. Once the connection is closed and its
// statements are finalized, its memory is freed and its files are closed, which discards an open
// transaction as a crash would.
//
// The guard replaces routines in `sqlite3_api`. So all code must call SQLite through that table,
// open connections with sqlite3_open_v2, and use a connection on one thread at a time.

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Call it once, after InitializeLinkedSqlite and before any connection is opened. SQLite must then
// run only on the stacks of threads, not on those of fibers.
void InstallSqliteGuard();
bool IsSqliteGuardInstalled();

// Returns kLimitExceeded or kInternal if `connection` is abandoned.
Status CheckNotAbandoned(sqlite3* connection);

// Called on the allocating thread with each change of SQLite's memory. False refuses an increase.
using MemoryChargeFunction = bool (*)(int64_t byte_count);
// Call it before other threads use SQLite.
void SetSqliteMemoryChargeFunction(MemoryChargeFunction function);

}  // namespace coldpage
