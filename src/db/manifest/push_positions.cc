#include "db/manifest/push_positions.h"

#include <algorithm>
#include <map>

#include "btree/record.h"
#include "btree/tree.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/retention.h"

namespace coldpage {
namespace {

PushRecord MakePushRecord(std::string_view client_id, const PushPosition& position) {
  PushRecord record;
  record.set_client_id(std::string(client_id));
  record.set_pull_generation(position.pull_generation);
  record.set_change_id(position.change_id);
  return record;
}

void DropOldestPushRecords(PushRecords& records) {
  int dropped_count = records.size();
  for (size_t byte_count = 0; dropped_count > 0; --dropped_count) {
    byte_count += records[dropped_count - 1].ByteSizeLong();
    if (byte_count > kMaxPushRecordBytes) break;
  }
  records.DeleteSubrange(0, dropped_count);
}

std::optional<PushRecord> DecodePushTableRow(std::string_view payload) {
  const Value client_id = ReadRecordColumn(payload, 0).value_or(Value());
  const Value pull_generation = ReadRecordColumn(payload, 1).value_or(Value());
  const Value change_id = ReadRecordColumn(payload, 2).value_or(Value());
  if (client_id.type != ValueType::kText || pull_generation.type != ValueType::kInteger ||
      change_id.type != ValueType::kInteger) {
    return std::nullopt;
  }
  return MakePushRecord(client_id.bytes, {pull_generation.integer, change_id.integer});
}

Status VisitPushTableRows(PageSource& pages, const std::function<void(PushRecord)>& visit_row) {
  if (pages.GetPageCount() == 0) return {};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const auto entries, ReadSchema(pages, header));
  const auto table = std::ranges::find_if(entries, [](const SchemaEntry& entry) {
    return entry.type == "table" && entry.name == kPushTableName && entry.root_page != 0;
  });
  if (table == entries.end()) return {};
  ASSIGN_OR_RETURN(const auto leaves, ListRecordPages(pages, header.usable_size, table->root_page));
  return pages.ReadPages(leaves, [&](PageNumber page_number, const Bytes& image) {
    const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
    for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
      auto row = DecodePushTableRow(page->GetCell(index).value_or(Cell()).local_payload);
      if (row) visit_row(*std::move(row));
    }
    return Status();
  });
}

}  // namespace

PushPosition GetPushPosition(const PushRecord& record) {
  return {record.pull_generation(), record.change_id()};
}

std::optional<PushPosition> FindPushRecord(const Manifest& manifest, std::string_view client_id) {
  for (const PushRecord& record : manifest.push_records()) {
    if (record.client_id() == client_id) return GetPushPosition(record);
  }
  return std::nullopt;
}

void SetPushRecord(const std::string& client_id, const PushPosition& position, Manifest& manifest) {
  PushRecords& records = *manifest.mutable_push_records();
  EraseIf(records, [&](const PushRecord& record) { return record.client_id() == client_id; });
  records.Add(MakePushRecord(client_id, position));
  DropOldestPushRecords(records);
  manifest.set_push_lineage_id(manifest.lineage_id());
}

bool HasPushInLineage(const Manifest& manifest) {
  return !manifest.push_records().empty() && manifest.push_lineage_id() == manifest.lineage_id();
}

Result<PushRecords> CollectPushRecords(const Manifest& base, PageSource& pages) {
  std::map<std::string, std::optional<PushPosition>> row_positions;
  for (const PushRecord& record : base.push_records()) row_positions[record.client_id()];
  PushRecords records;
  size_t byte_count = 0;
  RETURN_IF_ERROR(VisitPushTableRows(pages, [&](PushRecord row) {
    if (const auto entry = row_positions.find(row.client_id()); entry != row_positions.end()) {
      entry->second = GetPushPosition(row);
      return;
    }
    byte_count += row.ByteSizeLong();
    records.Add(std::move(row));
    if (byte_count < 2 * kMaxPushRecordBytes) return;
    DropOldestPushRecords(records);
    byte_count = kMaxPushRecordBytes;
  }));
  // Before its first replacement, a database has a row for each of its own records. The others are
  // of a deleted database, and the pulls of this one's replicas must not get them.
  const bool drops_records_without_row =
      base.deletion_time() != 0 && !MayBeReplacedSince(base, GetCreationVersion(base));
  for (const PushRecord& record : base.push_records()) {
    const std::optional<PushPosition>& row = row_positions[record.client_id()];
    if (!row && drops_records_without_row) continue;
    records.Add(MakePushRecord(record.client_id(),
                               std::max(row.value_or(PushPosition()), GetPushPosition(record))));
  }
  DropOldestPushRecords(records);
  return records;
}

}  // namespace coldpage
