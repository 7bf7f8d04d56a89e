#pragma once

// What a node's router needs to know about ownership. Every function is thread-safe, and makes no
// store request unless it says so.

#include "db/base/engine_options.h"

namespace coldpage {

// The owner in the newest manifest that a process has seen.
struct KnownOwner {
  std::string node_id;  // Empty for no owner, an unleased writer, or an incarnation that has ended.
  uint64_t incarnation = 0;
  uint64_t manifest_version = 0;  // Zero if no manifest is known.
};

KnownOwner FindKnownOwner(Engine& engine, const std::string& database_name);
// Returns whether that manifest names this process's incarnation.
bool IsOwnedLocally(Engine& engine, const std::string& database_name);
// Makes FindKnownOwner report no owner until it knows a version above `manifest_version`.
void InvalidateOwner(Engine& engine, const std::string& database_name, uint64_t manifest_version);
// Returns zero while this process has no incarnation.
uint64_t GetLocalIncarnation(Engine& engine);
// Requires a write transaction that is idle for long enough to be ended by a waiting writer. Unless
// another process's writer waits for a release, calls RecordIdleWriter and returns false.
bool IsReleasing(Engine& engine, const std::string& database_name);

// Calls Ownership::PreemptAndRelease. Blocks.
Status PreemptAndRelease(Engine& engine, const std::string& database_name);

// Reads the manifest, and returns kFenced if another node owns the database and can be reached.
Status CheckNoRoutableOwner(Engine& engine, const std::string& database_name);

// Starts to release each idle database that is placed on another node.
void ReleaseMisplacedDatabases(Engine& engine,
                               const std::function<bool(const std::string&)>& is_in_use);

// Lets the streams that this node still holds request their databases back, so that a shutdown
// fails none of them.
void StartDraining(Engine& engine);

// A node is isolated while it has lost the store and other nodes have not. Its requests then stop
// waiting for the store, so that they can be resent. Call it periodically.
void SetIsolated(Engine& engine, bool is_isolated);
bool IsIsolated(Engine& engine);

}  // namespace coldpage
