#include "join_index/builder/key_inference.h"

#include <algorithm>

#include "btree/record.h"
#include "join_index/builder/key_lookup.h"
#include "join_index/builder/value_heuristics.h"
#include "join_index/format/column_chunk.h"
#include "join_index/format/json_projection.h"
#include "join_index/format/key_prefix.h"

namespace coldpage {
namespace {

// Enough to reach each common parent of a polymorphic column, also if many references dangle.
constexpr size_t kProbesPerColumn = 12;
// Each column is compared with each key. This bounds the comparisons, and so the lookups, to about
// 0.1 s of CPU time. The largest tables come first, and the others are matched by key size only.
constexpr size_t kMaxProbeCount = 1 << 16;
// An integer key is sparse if it uses less than this share of its range. Then a value is unlikely
// to be found in it by chance.
constexpr double kMaxSparseKeyDensity = 1.0 / 1024;

// A value that outlives the page that it was sampled from.
struct Probe {
  explicit Probe(const Value& sampled) : storage(std::string(sampled.bytes)), value(sampled) {
    value.bytes = storage.view();
  }

  Bytes storage;
  Value value;
};

struct SampledColumn {
  const SourceTree* tree = nullptr;
  ColumnId id;
  bool is_indexed = false;
  ColumnProfile profile;
  std::vector<Probe> probes;                   // Of a table's column.
  size_t prefix_bytes = 0;                     // Of a key column with strings.
  std::optional<IntegerKeyRange> dense_range;  // Of an integer key that is not sparse.
  uint64_t json_member_mask = 0;  // Not zero for a member of the column's JSON objects.
};

struct SampledColumns {
  std::vector<SampledColumn> table_columns;
  std::vector<SampledColumn> leading_keys;  // Rowids, and the first columns of indexes.
  std::vector<SampledColumn> further_keys;
};

bool IsProbeValue(const Value& value) {
  return value.type == ValueType::kInteger || (value.IsExact() && !value.bytes.empty());
}

std::vector<Probe> ChooseProbes(std::vector<Value> values) {
  std::erase_if(values, std::not_fn(IsProbeValue));
  values.erase(std::unique(values.begin(), values.end()), values.end());
  const size_t probe_count = std::min(values.size(), kProbesPerColumn);
  std::vector<Probe> probes;
  for (size_t index = 0; index < probe_count; ++index)
    probes.emplace_back(values[values.size() - 1 - index * values.size() / probe_count]);
  return probes;
}

// Returns the prefix length that tells almost all of the ordered `keys` from their neighbors.
size_t ComputeKeyPrefixBytes(std::span<const Value> keys, bool has_fixed_size,
                             TextEncoding encoding) {
  std::vector<size_t> lengths;
  for (size_t index = 1; index < keys.size(); ++index) {
    if (keys[index].HasBytes() && keys[index] != keys[index - 1])
      lengths.push_back(ComputeDistinguishingLength(keys[index], keys[index - 1]));
  }
  if (lengths.empty()) return 0;
  std::ranges::sort(lengths);
  // One ambiguous key among the hundreds that a join follows can cost a round. One more character
  // covers the keys that the sample missed, and growth until the sections are chosen again.
  // Keys of several sizes are made of words, which neighbors share whole, so they vary much more.
  const size_t length = lengths[lengths.size() * 499 / 500];
  const size_t character_bytes = encoding == TextEncoding::kUtf8 ? 1 : 2;
  return std::min(length + character_bytes + (has_fixed_size ? 0 : length / 2),
                  kMaxSummaryValueBytes);
}

std::optional<IntegerKeyRange> FindDenseRange(const IntegerKeyRange& range, double key_count) {
  if (key_count < kMaxSparseKeyDensity * (range.max_key - range.min_key)) return std::nullopt;
  return range;
}

// The interior pages bound all leaves but the outer two, so no leaf is read. Requires two leaves.
SampledColumn DescribeRowids(const SourceTree& table) {
  constexpr double kTypicalLeafRowCount = 32;
  const auto first = static_cast<double>(table.leaves.front().max_rowid);
  const auto last = static_cast<double>(table.leaves.back().min_rowid);
  const auto leaf_count = static_cast<double>(table.leaves.size());
  const double leaf_span = leaf_count > 2 ? (last - first) / (leaf_count - 2) : std::abs(first);
  return {.tree = &table,
          .id = {table.schema.root_page, kRowidColumn},
          .profile = {.integer_count = 1},
          .dense_range = FindDenseRange({first - leaf_span, last + leaf_span},
                                        kTypicalLeafRowCount * leaf_count)};
}

// Each member of a column's JSON objects is examined like a column of its own.
void AppendJsonMembers(const TreeSample& sample, size_t position, const SampledColumn& column,
                       std::vector<SampledColumn>& output) {
  std::map<uint64_t, std::vector<Value>> values_by_member;
  const JsonMemberFilter collect_member = [&](std::string_view name, const Value& value) {
    values_by_member[GetJsonMemberBit(name)].push_back(value);
    return std::nullopt;
  };
  if (column.profile.string_count == 0) return;
  for (const LeafCells& leaf : sample.leaves) {
    for (const Cell& cell : leaf.cells)
      ProjectJson(ReadRecordColumn(cell.local_payload, position).value_or(Value{}), collect_member);
  }
  for (const auto& [member_bit, values] : values_by_member) {
    output.push_back({.tree = column.tree,
                      .id = column.id,
                      .profile = ProfileColumn(values),
                      .probes = ChooseProbes(values),
                      .json_member_mask = member_bit});
  }
}

SampledColumns SampleColumns(PageSource& pages, const DatabaseHeader& header,
                             const SourceTree& tree, bool is_examined) {
  const TreeSchema& schema = tree.schema;
  SampledColumns columns;
  if (schema.is_shadow_table) return columns;
  if (schema.is_table && tree.leaves.size() > 1)
    columns.leading_keys.push_back(DescribeRowids(tree));
  if (!is_examined && !schema.is_unique) return columns;
  TreeSample sample = ReadTreeSample(pages, header.usable_size, tree);
  for (size_t position = 0; position < std::min(schema.columns.size(), kMaxProfiledColumnCount);
       ++position) {
    const ColumnSchema& declared = schema.columns[position];
    const std::vector<Value> values = sample.ListWholeValues(position);
    SampledColumn column{&tree, declared.id, declared.is_indexed, ProfileColumn(values)};
    const ColumnProfile& profile = column.profile;
    if (profile.integer_count + profile.string_count == 0) continue;
    if (is_examined && schema.root_page == schema.table_root_page) {
      columns.table_columns.emplace_back(column).probes = ChooseProbes(values);
      AppendJsonMembers(sample, position, column, columns.table_columns);
    }
    if (position >= schema.key_column_count) continue;
    column.prefix_bytes = ComputeKeyPrefixBytes(values, profile.HasFixedSize(), header.encoding);
    if (profile.string_count == 0) {
      column.dense_range = FindDenseRange(
          {static_cast<double>(profile.min_integer), static_cast<double>(profile.max_integer)},
          sample.scale * static_cast<double>(profile.integer_count));
    }
    (position == 0 ? columns.leading_keys : columns.further_keys).push_back(std::move(column));
  }
  return columns;
}

bool CanHoldValue(const ColumnProfile& key, const Value& value) {
  if (!value.HasBytes()) return key.integer_count != 0;
  return key.HasFixedSize() ? value.bytes.size() == key.max_string_bytes : key.string_count != 0;
}

// Returns what finding a column's value in `key` shows. Two tables can also hold the same time,
// state or text by coincidence, so an index that is not unique is weaker evidence.
JoinRole GetReferenceRole(const SampledColumn& key) {
  if (key.tree->schema.is_table || key.tree->schema.is_unique) return JoinRole::kJoin;
  const bool is_plausible = !key.dense_range && !key.profile.HasFewValues() &&
                            !key.profile.HasTimestamps() &&
                            key.profile.max_string_bytes <= kMaxFilterValueBytes;
  return is_plausible ? JoinRole::kPossibleJoin : JoinRole::kNone;
}

// Returns the references to `key` that at most `max_probe_count` comparisons or lookups show.
std::vector<KeyReference> FindReferences(PageSource& pages, const DatabaseHeader& header,
                                         const SampledColumn& key,
                                         std::span<const SampledColumn> columns,
                                         size_t max_probe_count) {
  std::vector<KeyReference> references;
  columns = columns.first(std::min(columns.size(), kProbesPerColumn * max_probe_count));
  if (key.dense_range) {
    for (const SampledColumn& column : columns) {
      const JoinRole role = GuessIntegerRole(column.profile, column.is_indexed, *key.dense_range);
      if (role != JoinRole::kNone && column.id != key.id)
        references.push_back({column.id, key.id, role, column.json_member_mask});
    }
    return references;
  }
  std::vector<Value> values;
  std::vector<KeyReference> candidates;  // Corresponds to `values`.
  for (size_t index = 0; index < kProbesPerColumn; ++index) {
    for (const SampledColumn& column : columns) {
      if (values.size() < max_probe_count && index < column.probes.size() && column.id != key.id &&
          CanHoldValue(key.profile, column.probes[index].value)) {
        values.push_back(column.probes[index].value);
        candidates.push_back({column.id, key.id, GetReferenceRole(key), column.json_member_mask});
      }
    }
  }
  for (const size_t index : FindExistingKeys(pages, header, key.tree->schema, values))
    references.push_back(candidates[index]);
  return references;
}

// A reference to a resident table names no leaf, unless that table refers to one that is not.
void MarkResidentReferences(std::span<const SourceTree> trees, std::span<KeyReference> references) {
  std::set<PageNumber> resident_roots;
  for (const SourceTree& tree : trees) {
    if (tree.schema.is_resident) resident_roots.insert(tree.schema.root_page);
  }
  std::set<PageNumber> terminal_roots = resident_roots;
  for (const auto& [child, parent, role, json_member_mask] : references) {
    if (role == JoinRole::kJoin && !resident_roots.contains(parent.table_root_page))
      terminal_roots.erase(child.table_root_page);
  }
  for (KeyReference& reference : references) {
    if (!terminal_roots.contains(reference.parent.table_root_page)) continue;
    reference.role = reference.role == JoinRole::kJoin ? JoinRole::kResidentJoin : JoinRole::kNone;
  }
}

void AddEvidence(InferredKey& key, JoinRole role, size_t prefix_bytes) {
  key.role = std::max(key.role, role);
  key.prefix_bytes = std::max(key.prefix_bytes, prefix_bytes);
}

// No lookup finds a value in a further column of a composite key, as in (account, id). A column
// with no known parent is therefore matched with the keys whose identifiers have the same size.
void MatchIdentifierSizes(const SampledColumns& columns, const std::set<ColumnId>& resolved_columns,
                          InferredKeys& keys) {
  std::map<size_t, size_t> prefix_bytes_by_size;
  for (const auto* key_columns : {&columns.leading_keys, &columns.further_keys}) {
    for (const SampledColumn& key : *key_columns) {
      if (!ResemblesIdentifiers(key.profile)) continue;
      size_t& prefix_bytes = prefix_bytes_by_size[key.profile.max_string_bytes];
      prefix_bytes = std::max(prefix_bytes, key.prefix_bytes);
    }
  }
  for (const SampledColumn& column : columns.table_columns) {
    const auto match = prefix_bytes_by_size.find(column.profile.max_string_bytes);
    if (match != prefix_bytes_by_size.end() && ResemblesIdentifiers(column.profile) &&
        !resolved_columns.contains(column.id)) {
      AddEvidence(keys[column.id], JoinRole::kPossibleJoin, match->second);
    }
  }
}

InferredKeys CombineEvidence(const SampledColumns& columns,
                             std::span<const KeyReference> references) {
  InferredKeys keys;
  for (const SampledColumn& key : columns.leading_keys)
    AddEvidence(keys[key.id], JoinRole::kNone, key.prefix_bytes);
  std::set<ColumnId> resolved_columns;
  for (const auto& [child, parent, role, json_member_mask] : references) {
    const size_t prefix_bytes = keys[parent].prefix_bytes;
    if (role != JoinRole::kNone) keys[child].json_member_mask |= json_member_mask;
    for (const ColumnId& id : {child, parent}) {
      AddEvidence(keys[id], role, prefix_bytes);
      if (prefix_bytes != 0) resolved_columns.insert(id);
    }
  }
  MatchIdentifierSizes(columns, resolved_columns, keys);
  return keys;
}

SampledColumns MergeSamples(std::vector<SampledColumns> samples) {
  SampledColumns merged;
  for (SampledColumns& sample : samples) {
    for (const auto list : {&SampledColumns::table_columns, &SampledColumns::leading_keys,
                            &SampledColumns::further_keys}) {
      std::ranges::move(sample.*list, std::back_inserter(merged.*list));
    }
  }
  std::ranges::stable_sort(merged.table_columns, std::greater(),
                           [](const SampledColumn& column) { return column.tree->leaves.size(); });
  return merged;
}

}  // namespace

Result<InferredKeys> InferKeys(PageSource& pages, const DatabaseHeader& header,
                               std::span<const SourceTree> trees,
                               const std::set<PageNumber>& table_roots,
                               const TaskRunner& run_tasks) {
  std::vector<SampledColumns> samples(trees.size());
  RETURN_IF_ERROR(run_tasks(trees.size(), [&](size_t index) {
    samples[index] = SampleColumns(pages, header, trees[index],
                                   table_roots.contains(trees[index].schema.table_root_page));
  }));
  const SampledColumns columns = MergeSamples(std::move(samples));

  std::vector<const SampledColumn*> parent_keys;
  for (const SampledColumn& key : columns.leading_keys) {
    if (GetReferenceRole(key) != JoinRole::kNone) parent_keys.push_back(&key);
  }
  std::vector<std::vector<KeyReference>> references_by_key(parent_keys.size());
  RETURN_IF_ERROR(run_tasks(parent_keys.size(), [&](size_t index) {
    references_by_key[index] =
        FindReferences(pages, header, *parent_keys[index], columns.table_columns,
                       kMaxProbeCount / parent_keys.size());
  }));

  std::vector<KeyReference> references;
  for (const SourceTree& tree : trees)
    std::ranges::copy(tree.schema.foreign_keys, std::back_inserter(references));
  for (const std::vector<KeyReference>& found : references_by_key)
    std::ranges::copy(found, std::back_inserter(references));
  MarkResidentReferences(trees, references);
  return CombineEvidence(columns, references);
}

}  // namespace coldpage
