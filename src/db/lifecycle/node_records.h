#pragma once

// The objects node-records/<node_id>: a node's zone, and what its disk holds after it has ended.
//
// Invariant: `database_ids` counts only while the node's lease has ended with `incarnation`. A
// process acquires a new incarnation before it caches anything. So a missing, damaged or outdated
// record only makes a purge wait for the node.

#include <optional>

#include "db/engine/engine.h"
#include "db/lease/lease_store.h"

namespace coldpage {

struct NodeRecord {
  bool operator==(const NodeRecord&) const = default;

  std::string zone;
  uint64_t incarnation = 0;
  // The databases that have bytes on the disk. Null until the process ends, or the node is retired.
  std::optional<std::vector<uint64_t>> database_ids;
};

std::string EncodeNodeRecord(const NodeRecord& record);
// Returns an empty record for damaged bytes.
NodeRecord DecodeNodeRecord(std::string_view bytes);

struct NodeStatus {
  bool HasLiveLease() const { return lease.record && lease.record->state == LeaseState::kLive; }
  // Returns null if the disk can hold any database.
  const std::vector<uint64_t>* FindCachedDatabaseIds() const;

  std::string node_id;
  ObservedLease lease;
  NodeRecord record;
};

struct NodeList {
  std::vector<NodeStatus> nodes;         // By id. Omits commands and programs.
  std::vector<std::string> expired_ids;  // Their leases were last written over a day ago.
};

// These block.
Status WriteNodeRecord(FetchScheduler& scheduler, const std::string& node_id,
                       const NodeRecord& record);
Result<NodeList> ListNodes(FetchScheduler& scheduler, bool reads_expired_leases = false);
// Ends the lease of a node that does not run, and records that its disk holds nothing. Returns
// kAlreadyExists if it runs. Idempotent.
Status RetireNode(Engine& engine, const std::string& node_id);

}  // namespace coldpage
