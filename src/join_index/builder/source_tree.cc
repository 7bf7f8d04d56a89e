#include "join_index/builder/source_tree.h"

#include "btree/record.h"
#include "join_index/format/column_chunk.h"
#include "join_index/format/json_projection.h"
#include "join_index/format/key_prefix.h"

namespace coldpage {

bool HasOverflowColumns(const Cell& cell, int max_position) {
  if (cell.overflow_page_count == 0) return false;
  RecordReader reader(cell.local_payload);
  for (int position = 0; position <= max_position && reader.HasNext(); ++position) {
    const Value value = reader.ReadNext();
    if (!value.IsExact() && value.bytes.size() < kMaxSummaryValueBytes) return true;
  }
  return false;
}

void AppendColumnValues(LeafCells& leaf, const SectionColumn& column, bool uses_overflow_values,
                        std::vector<Value>& values) {
  const size_t first_index = values.size();
  for (const Cell& cell : leaf.cells) {
    values.push_back(
        ReadRecordColumn(cell.local_payload, column.position).value_or(Value{.is_missing = true}));
  }
  const std::span<Value> leaf_values = std::span(values).subspan(first_index);
  for (const auto& [cell_index, row] : leaf.overflow_values) {
    if (uses_overflow_values && column.position < std::ssize(row) &&
        row[column.position].bytes.size() >= leaf_values[cell_index].bytes.size()) {
      leaf_values[cell_index] = row[column.position];
    }
  }
  if (column.is_key) return TruncateKeys(leaf_values, column.prefix_bytes);
  const auto filter_member = [&](std::string_view name, const Value& member) {
    const bool is_kept = (column.json_member_mask & GetJsonMemberBit(name)) != 0;
    return is_kept ? std::optional(TruncateValue(member, column.prefix_bytes)) : std::nullopt;
  };
  for (Value& value : leaf_values) {
    if (!value.HasBytes()) continue;
    value = column.json_member_mask != 0 && value.type == ValueType::kText &&
                    value.bytes.starts_with('{')
                ? CreateProjectionValue(
                      leaf.strings.emplace_back(ProjectJson(value, filter_member)).view())
                : TruncateValue(value, column.prefix_bytes);
  }
}

}  // namespace coldpage
