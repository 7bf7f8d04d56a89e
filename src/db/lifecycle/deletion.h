#pragma once

// Undelete and purge. DeleteDatabase is declared in db/lifecycle/lifecycle.h. Every function
// blocks.

#include "db/lifecycle/lifecycle.h"

namespace coldpage {

struct DeletionInfo {
  uint64_t version = 0;  // Of the manifest write that deleted the database.
  WallTime time;
  uint64_t database_bytes = 0;
};

// Returns the deletes of this name that can be undone, oldest first.
Result<std::vector<DeletionInfo>> ListDeletions(Engine& engine, const std::string& database_name);

struct UndeleteOptions {
  uint64_t version = 0;  // DeletionInfo::version, or zero for the newest.
  // If the name is in use, the same manifest write deletes that database, recoverably.
  bool is_forced = false;
};

struct UndeleteReport {
  DeletionInfo deletion;
  uint64_t version = 0;
  // Another database has had the name since, so the tokens of both are revoked.
  bool revokes_tokens = false;
};

Result<UndeleteReport> UndeleteDatabase(Engine& engine, const std::string& database_name,
                                        const UndeleteOptions& options = {});

struct UnconfirmedNode {
  std::string node_id;
  std::string reason;
};

struct PurgeReport {
  uint64_t deleted_object_count = 0;
  uint64_t deleted_bytes = 0;  // Includes the pages that were inline in the manifest.
  std::vector<std::string> confirmed_nodes;
  std::vector<UnconfirmedNode> unconfirmed_nodes;
  std::vector<std::string> retired_nodes;  // They stopped over a day ago, and were not contacted.
};

// Erases the current and every deleted database of this name from the store and from the nodes.
// Unless `is_forced`, returns kAlreadyExists if the current one has labels, or was created
// after an unconfirmed purge. Idempotent. The optional `check_precondition` follows the read of the
// manifest that the purge replaces.
Result<PurgeReport> PurgeDatabase(Engine& engine, const std::string& database_name, bool is_forced,
                                  const std::function<Status()>& check_precondition = nullptr);
// Returns kPartiallySaved, with their ids, if `report` has unconfirmed nodes.
Status CheckIsConfirmed(const PurgeReport& report);

// A command's part of a purge, which cannot wait for it: erases what it has uploaded since.
Status EraseUploadsIfPurged(DatabaseHandle& database);

// A node's part of a purge: closes the database and erases its cached bytes. `close_connections`
// closes all connections that run no request. Returns kBusy if the database stays in use.
Status EraseCachedDatabase(Engine& engine, const std::string& database_name,
                           const Task& close_connections);

}  // namespace coldpage
