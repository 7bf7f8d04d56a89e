#include "prefetch/pages/tree_statistics.h"

#include <algorithm>
#include <climits>

#include "btree/record.h"
#include "prefetch/pages/tree_path.h"

namespace coldpage {
namespace {

TreePath FindMiddleLeaf(PageReader& reader, PageNumber root_page) {
  TreePath path(reader, root_page);
  path.Descend([](const BtreePage& page) { return page.GetCellCount() / 2; });
  return path;
}

}  // namespace

bool HasLargeKeyGroups(PageReader& reader, PageNumber root_page) {
  // A group can end in the middle leaf, as with an even number of equal groups.
  constexpr int kGroupSampleLeafCount = 2;
  TreePath path = FindMiddleLeaf(reader, root_page);
  for (int count = 0; count < kGroupSampleLeafCount; ++count, path.Advance(false)) {
    const std::optional<Cell> before = path.GetSeparator(true);
    const std::optional<Cell> after = path.GetSeparator(false);
    if (!before || !after) return false;
    const std::optional<Value> key = ReadRecordColumn(before->local_payload, 0);
    if (key && key->IsExact() && key->type != ValueType::kNull &&
        key == ReadRecordColumn(after->local_payload, 0)) {
      return true;
    }
  }
  return false;
}

bool IsTreeSmall(PageReader& reader, PageNumber root_page) {
  constexpr uint64_t kMaxSmallTreeBytes = 256 * kKiB;
  const BtreePage* root = reader.FindPage(root_page);
  return root != nullptr && reader.GetTreeHeight(root_page) == 1 &&
         root->GetCellCount() < kMaxSmallTreeBytes / reader.GetHeader().page_size &&
         !reader.GetJoinIndex().FindSectionInfo(root_page, kOverflowColumn);
}

int FindOverflowColumn(PageReader& reader, PageNumber root_page) {
  constexpr size_t kOverflowSampleLeafCount = 8;
  if (!reader.GetJoinIndex().FindSectionInfo(root_page, kOverflowColumn)) return INT_MAX;
  TreePath path = FindMiddleLeaf(reader, root_page);
  int first_column = INT_MAX;
  size_t page_count = 0;
  for (size_t index = 0; index < kOverflowSampleLeafCount && !reader.GetBudget().IsExhausted();
       ++index) {
    for (const OverflowChain& chain :
         reader.GetJoinIndex().FindOverflowChains(path.GetLeaf(), std::nullopt)) {
      first_column = std::min(first_column, chain.first_column);
      page_count += chain.pages.size();
      reader.GetBudget().AddSteps(chain.pages.size());
    }
    if (!path.Advance(false)) break;
  }
  return 2 * page_count >= kOverflowSampleLeafCount ? first_column : INT_MAX;
}

}  // namespace coldpage
