// The index of an FTS3 or FTS4 table is a set of segments. Each is a B-tree whose root is in a row
// of %_segdir, and whose other nodes are rows of %_segments with consecutive ids in each level.

#include <algorithm>

#include "prefetch/virtual_tables/full_text_index.h"
#include "prefetch/virtual_tables/shadow_table.h"
#include "util/coding.h"

namespace coldpage {
namespace {

// The plan number of xFilter. Each flag adds an argument.
constexpr int kStrategyMask = 0xffff;
constexpr int kDocidStrategy = 1;
constexpr int kFirstMatchStrategy = 2;  // Plus the column number.
constexpr int kLanguageFlag = 0x10000;
constexpr int kMinDocidFlag = 0x20000;
constexpr int kMaxDocidFlag = 0x40000;

// Each index of each language has this many consecutive level numbers.
constexpr int64_t kLevelsPerIndex = 1024;
// A level with this many segments is merged before it receives another.
constexpr int64_t kSegmentsPerLevel = 16;
constexpr size_t kMaxFts3SegmentCount = 4096;  // Bounds memory.

enum SegmentDirectoryColumn { kLevel, kIndex, kStartBlock, kLeavesEndBlock, kEndBlock, kRoot };

struct Fts3Segment {
  int64_t first_leaf_id = 0;  // Zero if the root is the only node.
  int64_t last_leaf_id = 0;
  int64_t last_block_id = 0;
  std::string_view root;
};

// Returns the child of an interior node that can hold `term`. The node has its height, the id of
// its first child, and front-coded separators.
int64_t FindChildBlock(std::string_view node, std::string_view term) {
  ByteReader reader(node);
  reader.ReadVarint();
  uint64_t block_id = reader.ReadVarint();
  for (std::string separator; !reader.IsAtEnd(); ++block_id) {
    if (!separator.empty()) separator.resize(std::min(reader.ReadVarint(), separator.size()));
    separator += reader.ReadLengthPrefixed();
    if (term < separator) break;
  }
  return static_cast<int64_t>(block_id);
}

class Fts3Index final : public FullTextIndex {
 public:
  Fts3Index(PlanState& state, PlannerConnection& connection, const FullTextSchema& schema)
      : state_(state),
        connection_(connection),
        schema_(schema),
        blocks_(state, schema.blocks_root) {
    ShadowTable(state, FindTableRoot(connection, schema.name + "_stat")).PredictRows(0, INT64_MAX);
    ReadSegmentDirectory();
  }

  FullTextQuery DecodePlan(int plan_flags, std::string_view plan, Key arguments) const override {
    FullTextQuery query{.is_backward = plan.empty() ? schema_.is_descending : plan[0] == 'D'};
    size_t argument_count = 0;
    const auto take_argument = [&] {
      return argument_count < arguments.size() ? arguments[argument_count++]
                                               : Register::CreateUnknown(1);
    };
    const int strategy = plan_flags & kStrategyMask;
    if (strategy == kDocidStrategy) query.rowid = take_argument();
    if (strategy >= kFirstMatchStrategy) {
      query.AddCondition(schema_.GetColumnName(strategy - kFirstMatchStrategy), "MATCH",
                         take_argument());
      query.expressions.push_back(
          {query.arguments.back(), static_cast<size_t>(strategy - kFirstMatchStrategy)});
    }
    if ((plan_flags & kLanguageFlag) != 0) {
      query.AddCondition(schema_.language_column, "=", take_argument());
      query.language_id = state_.values.Cast(query.arguments.back(), 'D').integer & INT32_MAX;
    }
    if ((plan_flags & kMinDocidFlag) != 0) query.min_rowid = take_argument();
    if ((plan_flags & kMaxDocidFlag) != 0) query.max_rowid = take_argument();
    return query;
  }

  std::optional<std::vector<FullTextTerm>> ListTerms(std::string_view expression) override {
    return ListFts3Terms(connection_.GetHandle(), schema_, expression);
  }

  int PredictDoclists(const FullTextTerm& term, int64_t language_id,
                      uint64_t /*max_bytes*/) override {
    int round_count = is_directory_complete_ ? 0 : 1;
    if (!is_directory_complete_) PredictUnknownRead(1);
    const int64_t first_level = (language_id * (std::ssize(schema_.prefix_lengths) + 1) +
                                 static_cast<int64_t>(term.index_number)) *
                                kLevelsPerIndex;
    for (auto level = levels_.lower_bound(first_level);
         level != levels_.end() && level->first < first_level + kLevelsPerIndex; ++level) {
      for (const Fts3Segment& segment : level->second) {
        if (segment.first_leaf_id == 0 || state_.budget.IsFull()) continue;
        const Register first = FindLeafBlock(segment, term.text);
        const Register last = term.is_prefix ? FindLeafBlock(segment, term.text + '\xff') : first;
        if (first.IsInteger() && last.IsInteger()) {
          blocks_.PredictRows(first.integer, last.integer);
        } else {
          blocks_.PredictRow(first.IsInteger() ? last : first);
        }
        round_count = std::max<int>({round_count, first.round_count, last.round_count});
      }
    }
    return round_count;
  }

  void PredictUnknownRead(int round_count) override {
    blocks_.PredictRow(Register::CreateUnknown(round_count));
  }

  void PredictFlush(const FullTextChanges& changes) override {
    blocks_.PredictWrite(Value::CreateNull());
    std::optional<int64_t> merged_level;
    for (const auto& [level, segments] : levels_) {
      state_.budget.AddSteps(1);
      const int64_t merged_count = level > 0 && merged_level == level - 1 ? 1 : 0;
      const int64_t added_count = level % kLevelsPerIndex == 0 ? changes.row_count : merged_count;
      if (added_count == 0 || std::ssize(segments) + added_count <= kSegmentsPerLevel) continue;
      merged_level = level;
      for (const Fts3Segment& segment : segments) {
        if (segment.first_leaf_id == 0) continue;
        blocks_.PredictDeletion(segment.first_leaf_id, segment.last_block_id);
      }
    }
  }

 private:
  void ReadSegmentDirectory() {
    const std::string name = schema_.name + "_segdir";
    for (const SchemaEntry& entry : connection_.GetSchema()) {
      if (entry.type != "index" || entry.table_name != name) continue;
      TreeCursor(state_, entry.root_page, KeyInfo(2), false)
          .PredictRange(Key(), Key(), kMaxFts3SegmentCount);
    }
    TreeCursor cursor(state_, FindTableRoot(connection_, name), {}, true);
    Truth has_row = cursor.Seek({});
    for (size_t count = 0; has_row != Truth::kFalse && count < kMaxFts3SegmentCount;
         ++count, has_row = cursor.Advance(false)) {
      cursor.PredictColumn(kRoot);
      const Register root = cursor.ReadColumn(kRoot);
      is_directory_complete_ = is_directory_complete_ && root.IsExact();
      if (!root.IsExact()) continue;
      // The end block can be a text, in which a size follows the id.
      const auto read_integer = [&](int column) {
        return state_.values.Cast(cursor.ReadColumn(column), 'D').integer;
      };
      levels_[read_integer(kLevel)].push_back({read_integer(kStartBlock),
                                               read_integer(kLeavesEndBlock),
                                               read_integer(kEndBlock), root.bytes});
    }
  }

  // Returns the id of the leaf that can hold `term`. It is unknown if an interior node is absent.
  Register FindLeafBlock(const Fts3Segment& segment, std::string_view term) {
    std::string_view node = segment.root;
    for (auto height = static_cast<int>(std::min(ByteReader(node).ReadVarint(), kMaxTreeDepth));;) {
      state_.budget.AddSteps(node.size() / 16 + 1);
      const Register block_id = Value::CreateInteger(FindChildBlock(node, term));
      if (--height <= 0) return block_id;
      const Register child = blocks_.ReadColumn(block_id, 1);
      if (!child.IsExact()) {
        return Register::CreateBounded(segment.first_leaf_id, segment.last_block_id, height);
      }
      node = child.bytes;
    }
  }

  PlanState& state_;
  PlannerConnection& connection_;
  const FullTextSchema& schema_;
  ShadowTable blocks_;
  std::map<int64_t, std::vector<Fts3Segment>> levels_;
  bool is_directory_complete_ = true;
};

}  // namespace

std::unique_ptr<FullTextIndex> CreateFts3Index(PlanState& state, PlannerConnection& connection,
                                               const FullTextSchema& schema) {
  return std::make_unique<Fts3Index>(state, connection, schema);
}

}  // namespace coldpage
