#include "pack/pending_compaction.h"

#include <algorithm>
#include <set>

#include "join_index/patches/patch.h"

namespace coldpage {

PendingCompaction::PendingCompaction(const Content& source)
    : source_objects_(source.objects().begin(), source.objects().end()),
      page_size_(source.page_size()),
      commit_number_(source.commit_number()),
      changes_{.inherited_page_count = source.page_count()} {}

Status PendingCompaction::AddNewCommits(const ContentView& view) {
  const Content& content = view.GetContent();
  if (content.commit_number() < commit_number_ ||
      content.commit_number() - content.log_size() > commit_number_) {
    return MakeError(StatusCode::kInternal,
                     "the log up to commit_number={} does not continue commit_number={}",
                     content.commit_number(), commit_number_);
  }
  const auto record_count = static_cast<int>(content.commit_number() - commit_number_);
  ASSIGN_OR_RETURN(const ChangeSummary later, view.SummarizeLog(record_count, page_size_));
  std::vector<PageNumber> page_numbers;
  std::ranges::set_union(changes_.page_numbers, later.page_numbers,
                         std::back_inserter(page_numbers));
  page_numbers.erase(std::ranges::upper_bound(page_numbers, content.page_count()),
                     page_numbers.end());
  // The patches of `later` would keep the whole log in memory.
  changes_.join_index_patches.emplace_back(ComposeJoinIndexPatches(later.join_index_patches));
  changes_.page_numbers = std::move(page_numbers);
  changes_.inherited_page_count =
      std::min(changes_.inherited_page_count, later.inherited_page_count);
  needs_another_compaction_ |= std::any_of(content.log().end() - record_count, content.log().end(),
                                           std::mem_fn(&CommitRecord::needs_compaction));
  commit_number_ = content.commit_number();
  return {};
}

Result<Content> PendingCompaction::Flush(const std::shared_ptr<Snapshot>& snapshot,
                                         const PackContext& context) {
  has_flushes_ = true;
  RETURN_IF_ERROR(AddNewCommits(snapshot->GetView()));
  ASSIGN_OR_RETURN(Content flushed, RewriteContent(snapshot, RewriteKind::kFlush, context));
  if (changes_.inherited_page_count == 0) return flushed;
  std::set<uint64_t> identities;
  for (const ObjectRef& object : flushed.objects()) identities.insert(object.identity());
  for (const ObjectRef& object : source_objects_) {
    if (!identities.contains(object.identity())) *flushed.add_objects() = object;
  }
  return flushed;
}

Result<Content> PendingCompaction::Finish(const std::shared_ptr<Snapshot>& snapshot,
                                          Snapshot& compacted, const PackContext& context) {
  RETURN_IF_ERROR(AddNewCommits(snapshot->GetView()));
  if (changes_.inherited_page_count == 0) return Flush(snapshot, context);
  if (commit_number_ == compacted.GetContent().commit_number()) return compacted.GetContent();
  const FetchContext fetch_context{.priority = context.priority, .reason = "compaction"};
  RETURN_IF_ERROR(snapshot->LoadBootParts(fetch_context));
  RETURN_IF_ERROR(compacted.LoadBootParts(fetch_context));
  ChangeSummary changes = changes_;
  const std::vector<Bytes> patches = compacted.GetView().GetJoinIndexPatches();
  changes.join_index_patches.insert(changes.join_index_patches.begin(), patches.begin(),
                                    patches.end());
  return WriteOverlay(snapshot, compacted.GetView(), changes, context);
}

}  // namespace coldpage
