#include "db/lifecycle/node_records.h"

#include "format/keys.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

constexpr uint64_t kNodeRecordFormatVersion = 1;
constexpr size_t kNodeReadConcurrency = 32;
// A running node writes its lease at least once in kMaxLeaseDuration.
constexpr Duration kExpiredLeaseAge = std::chrono::hours(24);

std::string GetNodeRecordKey(const std::string& node_id) { return "node-records/" + node_id; }

FetchOptions MakeNodeRecordFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "node record"},
          .timeout = std::chrono::seconds(5)};
}

Result<NodeRecord> ReadNodeRecord(FetchScheduler& scheduler, const std::string& node_id) {
  const Result<StoreResponse> response =
      scheduler.Execute({.key = GetNodeRecordKey(node_id)}, MakeNodeRecordFetchOptions());
  if (response.status().code() == StatusCode::kNotFound) return NodeRecord();
  RETURN_IF_ERROR(response);
  return DecodeNodeRecord(response->body.view());
}

}  // namespace

std::string EncodeNodeRecord(const NodeRecord& record) {
  std::string payload;
  AppendLengthPrefixed(payload, record.zone);
  AppendFixed(payload, record.incarnation);
  AppendFixed<uint8_t>(payload, record.database_ids ? 1 : 0);
  if (record.database_ids) {
    AppendVarint(payload, record.database_ids->size());
    for (const uint64_t database_id : *record.database_ids) AppendFixed(payload, database_id);
  }
  return PrependChecksum(payload, kNodeRecordFormatVersion);
}

NodeRecord DecodeNodeRecord(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kNodeRecordFormatVersion);
  NodeRecord record{.zone = std::string(reader.ReadLengthPrefixed()),
                    .incarnation = reader.ReadFixed<uint64_t>()};
  if (reader.ReadFixed<uint8_t>() != 0) {
    std::vector<uint64_t>& database_ids = record.database_ids.emplace();
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
      database_ids.push_back(reader.ReadFixed<uint64_t>());
    }
  }
  return reader.ok() ? record : NodeRecord();
}

const std::vector<uint64_t>* NodeStatus::FindCachedDatabaseIds() const {
  const bool is_current =
      lease.record && !HasLiveLease() && lease.record->incarnation == record.incarnation;
  return is_current && record.database_ids ? &*record.database_ids : nullptr;
}

Status WriteNodeRecord(FetchScheduler& scheduler, const std::string& node_id,
                       const NodeRecord& record) {
  return scheduler
      .Execute({.method = StoreMethod::kPut,
                .key = GetNodeRecordKey(node_id),
                .body = Bytes(EncodeNodeRecord(record))},
               MakeNodeRecordFetchOptions())
      .status();
}

Result<NodeList> ListNodes(FetchScheduler& scheduler, bool reads_expired_leases) {
  ASSIGN_OR_RETURN(const std::vector<ListedObject> leases, ListLeases(scheduler, Priority::kLarge));
  NodeList list;
  for (const ListedObject& lease : leases) {
    std::string node_id = lease.key.substr(kLeasePrefix.size());
    if (!reads_expired_leases &&
        lease.last_modified + kExpiredLeaseAge < scheduler.GetClock().GetTime()) {
      list.expired_ids.push_back(std::move(node_id));
    } else {
      list.nodes.push_back({.node_id = std::move(node_id)});
    }
  }
  const auto is_other_holder = [](const NodeStatus& node) {
    return node.lease.record && !node.lease.record->CanBeNode();
  };
  RETURN_IF_ERROR(RunInParallel(
      scheduler.GetRuntime(), list.nodes.size(), kNodeReadConcurrency, [&](size_t index) -> Status {
        NodeStatus& node = list.nodes[index];
        ASSIGN_OR_RETURN(node.lease, ReadLease(scheduler, node.node_id));
        if (is_other_holder(node)) return {};
        ASSIGN_OR_RETURN(node.record, ReadNodeRecord(scheduler, node.node_id));
        return {};
      }));
  std::erase_if(list.nodes, is_other_holder);
  return list;
}

Status RetireNode(Engine& engine, const std::string& node_id) {
  FetchScheduler& scheduler = engine.GetScheduler();
  ObservedLease lease;
  if (ValidateDatabaseName(node_id).ok()) {
    ASSIGN_OR_RETURN(lease, ReadLease(scheduler, node_id));
  }
  if (lease.etag.empty() || (lease.record && !lease.record->CanBeNode())) {
    return MakeError(StatusCode::kNotFound, "no node has the id {:?}; `coldpage nodes` lists them",
                     node_id);
  }
  RETURN_IF_ERROR(engine.GetContext().probe.WaitForResult());
  const Owner holder = GetHolder(lease.record.value_or(LeaseRecord{.node_id = node_id}));
  const Status revocation = engine.GetContext().revoker.StartRequest(holder, "").WaitForValue();
  if (revocation.code() != StatusCode::kBusy) RETURN_IF_ERROR(revocation);
  // A restart also ends the holder.
  ASSIGN_OR_RETURN(lease, ReadLease(scheduler, node_id));
  if (!revocation.ok() || (lease.record && lease.record->incarnation != holder.id())) {
    return MakeError(StatusCode::kAlreadyExists,
                     "node {:?} is running; stop it and erase its disk before retiring it",
                     node_id);
  }
  ASSIGN_OR_RETURN(NodeRecord record, ReadNodeRecord(scheduler, node_id));
  record.incarnation = holder.id();
  record.database_ids.emplace();
  return WriteNodeRecord(scheduler, node_id, record);
}

}  // namespace coldpage
