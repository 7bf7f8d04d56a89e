#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <unordered_map>

#include "btree/database_header.h"
#include "btree/page.h"
#include "prefetch/pages/step_budget.h"
#include "snapshot/snapshot.h"

namespace coldpage {

struct ResidentPage {
  Bytes image;
  std::optional<BtreePage> page;
};

// What one planning pass can read without I/O: resident pages and the join index. Never blocks.
class PageReader {
 public:
  // `snapshot` and `budget` outlive the reader.
  PageReader(Snapshot& snapshot, const DatabaseHeader& header, StepBudget& budget,
             bool uses_join_index);
  PageReader(const PageReader&) = delete;
  PageReader& operator=(const PageReader&) = delete;
  ~PageReader();

  Snapshot& GetSnapshot() const { return snapshot_; }
  const DatabaseHeader& GetHeader() const { return header_; }
  StepBudget& GetBudget() const { return budget_; }
  // The first call opens it, so it has the trees of the parts that are installed then.
  JoinIndexReader& GetJoinIndex();
  bool UsesJoinIndex() const { return uses_join_index_; }

  // Returns the steps that reading a resident page is charged, with its decompression.
  size_t GetPageLoadStepCount() const;
  // Returns an empty range if the page is absent.
  Bytes LoadImage(PageNumber page_number);
  // Returns null if the page is absent or malformed. The page lives as long as this reader.
  const BtreePage* FindPage(PageNumber page_number);
  // As FindPage, but once an eighth of the budget's memory is used, the page lives only in
  // `buffer`.
  const BtreePage* FindLeaf(PageNumber page_number, ResidentPage& buffer);
  // Returns the whole payload of a cell if it is small and its overflow pages are resident, or else
  // an empty range. It lives as long as this reader.
  std::string_view FindPayload(const Cell& cell);
  LeafSummary* FindLeafSummary(const LeafAddress& leaf);
  // Returns the number of interior levels that are known.
  int GetTreeHeight(PageNumber root_page);
  // Adds a level to the tree and returns true if `leaf` turns out to be a resident interior page.
  bool DiscoverTreeLevel(const LeafAddress& leaf);
  // Returns whether the tree's leaves arrive with the boot segment.
  bool IsTreeEmbedded(PageNumber root_page);

 private:
  ResidentPage ParsePage(PageNumber page_number, Bytes image) const;

  Snapshot& snapshot_;
  DatabaseHeader header_;
  StepBudget& budget_;
  bool uses_join_index_;
  std::unique_ptr<JoinIndexReader> join_index_;
  boost::unordered_flat_map<PageNumber, std::unique_ptr<ResidentPage>> pages_;  // Null if absent.
  boost::unordered_flat_map<PageNumber, LeafSummary*> summaries_;
  std::unordered_map<PageNumber, std::string> payloads_;  // By first overflow page.
  boost::unordered_flat_map<PageNumber, int> tree_heights_;
  boost::unordered_flat_map<PageNumber, bool> embedded_trees_;
  uint64_t kept_leaf_bytes_ = 0;
  const uint64_t max_other_leaf_bytes_ = snapshot_.GetMaxPrefetchBytes() / 2;  // Of other plans.
};

}  // namespace coldpage
