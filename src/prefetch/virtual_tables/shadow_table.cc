#include "prefetch/virtual_tables/shadow_table.h"

#include <climits>

namespace coldpage {
namespace {

// A range is requested at once. The rest of a longer one is left to read-ahead, which keeps pace
// with SQLite and so cannot overrun the cache.
constexpr uint64_t kMaxShadowRangeBytes = 16 * kMiB;
// The leaves at each end of a deleted range merge with their siblings, and then with the next ones.
constexpr int kRebalancedLeafCount = 3;

void DescendToRowid(TreePath& path, int64_t rowid) {
  path.Descend([&](const BtreePage& page) { return page.FindRowidLowerBound(rowid); });
}

}  // namespace

PageNumber FindTableRoot(const PlannerConnection& connection, const std::string& table_name) {
  const SchemaEntry* entry = connection.FindSchemaEntry(table_name);
  return entry == nullptr ? 0 : entry->root_page;
}

Register ShadowTable::ReadColumn(const Register& rowid, int column) {
  if (!Exists() || cursor_.Find(Key(&rowid, 1)) == Truth::kFalse) return Value::CreateNull();
  cursor_.PredictColumn(INT_MAX);
  return cursor_.ReadColumn(column);
}

void ShadowTable::PredictRows(int64_t first_rowid, int64_t last_rowid) {
  if (!Exists() || first_rowid > last_rowid || state_.budget.IsFull() ||
      !predicted_ranges_.emplace(first_rowid, last_rowid).second) {
    return;
  }
  const Register first_key = Value::CreateInteger(first_rowid);
  const Register last_key = Value::CreateInteger(last_rowid);
  cursor_.PredictRange(Key(&first_key, 1), Key(&last_key, 1),
                       kMaxShadowRangeBytes / state_.reader.GetHeader().page_size);
}

bool ShadowTable::PredictLeaves(std::span<const int64_t> rowids) {
  TreePath path(state_.reader, cursor_.GetRootPage());
  const LeafAddress& leaf = path.GetLeaf();
  bool is_resident = Exists();
  state_.budget.AddSteps(rowids.size() / 16);
  for (const int64_t rowid : rowids) {
    if (!Exists() || state_.budget.IsFull()) break;
    if (leaf.leaf_page != 0 && leaf.min_rowid <= rowid && rowid <= leaf.max_rowid) continue;
    DescendToRowid(path, rowid);
    state_.prediction.PredictPage(leaf.root_page, leaf.leaf_page);
    is_resident = is_resident && state_.reader.FindPage(leaf.leaf_page) != nullptr;
  }
  return is_resident;
}

bool ShadowTable::HasRowsAfter(int64_t rowid) {
  if (!Exists() || rowid == INT64_MAX) return false;
  const Register key = Value::CreateInteger(rowid);
  const Truth has_row = cursor_.Seek({.key = Key(&key, 1), .is_inclusive = false});
  return (has_row == Truth::kUnknown ? cursor_.Advance(false) : has_row) == Truth::kTrue;
}

void ShadowTable::PredictWrite(const Register& rowid) {
  const Register key = rowid.IsNull() ? Register(Value::CreateInteger(INT64_MAX)) : rowid;
  if (Exists()) cursor_.Insert(&key, {}, true);
}

void ShadowTable::PredictDeletion(int64_t first_rowid, int64_t last_rowid) {
  PredictRows(first_rowid, last_rowid);
  if (!Exists()) return;
  for (const bool is_backward : {false, true}) {
    TreePath path(state_.reader, cursor_.GetRootPage());
    DescendToRowid(path, is_backward ? first_rowid : last_rowid);
    for (int count = 0; count < kRebalancedLeafCount && path.Advance(is_backward); ++count) {
      state_.prediction.PredictPage(cursor_.GetRootPage(), path.GetLeaf().leaf_page);
    }
  }
}

}  // namespace coldpage
