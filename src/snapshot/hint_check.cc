#include "snapshot/hint_check.h"

#include <algorithm>
#include <deque>
#include <map>

#include "format/keys.h"

namespace coldpage {
namespace {

// A larger join index is checked by the sizes in a listing. A section of the right size with other
// bytes is then repaired after a query has read it.
constexpr uint64_t kMaxDownloadedSectionBytes = 4 * kMiB;

// A request for a section has a short timeout, and its failure costs a read of the whole tree.
constexpr uint64_t kMaxSectionRoundBytes = 16 * kMiB;
constexpr int kMaxSectionAttemptCount = 3;
constexpr size_t kDeleteConcurrency = 64;

// Downloads a section when it is first needed, with the following ones of its tree. Thread-safe
// after the calls of AddTree.
class BlockingSectionSource final : public SectionSource {
 public:
  BlockingSectionSource(std::shared_ptr<SectionStore> store, FetchContext context)
      : store_(std::move(store)), context_(std::move(context)) {}

  void AddTree(std::vector<SectionInfo> objects) {
    std::span<const SectionInfo> remaining = trees_.emplace_back(std::move(objects));
    for (; !remaining.empty(); remaining = remaining.subspan(1)) {
      following_objects_[remaining.front().name] = remaining;
    }
  }

  Bytes FindSection(const SectionInfo& section) override {
    Bytes bytes = store_->FindSection(section);
    const auto found = following_objects_.find(section.name);
    if (!bytes.empty() || found == following_objects_.end()) return bytes;
    size_t count = 0;
    for (uint64_t byte_count = 0;
         count < found->second.size() && byte_count < kMaxSectionRoundBytes; ++count) {
      byte_count += found->second[count].size;
    }
    for (int attempt_count = 0; bytes.empty() && attempt_count < kMaxSectionAttemptCount;
         ++attempt_count) {
      std::ignore =
          store_->FetchMissingSections(found->second.first(count), context_).WaitForValue();
      bytes = store_->FindSection(section);
    }
    return bytes;
  }

 private:
  const std::shared_ptr<SectionStore> store_;
  const FetchContext context_;
  std::deque<std::vector<SectionInfo>> trees_;
  std::map<std::string, std::span<const SectionInfo>> following_objects_;  // By the first's name.
};

bool IsCheckedBySizes(std::span<const SectionInfo> objects) {
  uint64_t byte_count = 0;
  for (const SectionInfo& object : objects) byte_count += object.is_embedded ? 0 : object.size;
  return byte_count > kMaxDownloadedSectionBytes;
}

Result<std::map<std::string, uint64_t>> ListSectionSizes(const DatabaseAccess& access,
                                                         const FetchContext& context) {
  const std::string prefix = GetSectionKey(access.database_name, "");
  std::map<std::string, uint64_t> sizes;
  RETURN_IF_ERROR(access.scheduler.ListAll(
      {.method = StoreMethod::kList, .key = prefix},
      {.context = context, .tenant = access.database_name}, [&](const StoreResponse& page) {
        for (const ListedObject& object : page.objects) {
          sizes[object.key.substr(std::min(prefix.size(), object.key.size()))] = object.size;
        }
        return Status();
      }));
  return sizes;
}

}  // namespace

Result<IntactHints> CheckStoredHints(const PageStores& stores, Snapshot& snapshot,
                                     const FetchContext& context) {
  const ContentView& view = snapshot.GetView();
  std::vector<SectionInfo> objects = snapshot.OpenJoinIndex()->ListSections();
  std::optional<std::map<std::string, uint64_t>> sizes;
  if (IsCheckedBySizes(objects)) {
    ASSIGN_OR_RETURN(sizes, ListSectionSizes(*stores.access, context));
  } else if (!snapshot.FetchSections(objects, context).WaitForValue().ok()) {
    return IntactHints();
  }
  const auto is_damaged = [&](const SectionInfo& object) {
    return stores.sections->IsSectionDamaged(object) ||
           (sizes && !object.is_embedded && (*sizes)[object.name] != object.size);
  };
  const bool has_damage = std::ranges::any_of(objects, is_damaged) ||
                          std::ranges::any_of(ListBootParts(view), is_damaged);
  // The cache has hidden the state of the sections that it holds.
  if (has_damage && !sizes) return IntactHints();
  auto source = std::make_unique<BlockingSectionSource>(stores.sections, context);
  auto intact_trees = std::make_shared<std::vector<TreeEntry>>();
  const DecodedDirectory trees = stores.sections->LoadDirectory(view);
  for (const TreeEntry& tree : *trees) {
    const auto directory = std::make_shared<const std::vector<TreeEntry>>(1, tree);
    std::vector<SectionInfo> tree_objects =
        JoinIndexReader::Create(directory, {}, *source)->ListSections();
    if (std::ranges::any_of(tree_objects, is_damaged)) continue;
    intact_trees->push_back(tree);
    source->AddTree(std::move(tree_objects));
  }
  auto join_index = JoinIndexReader::Create(intact_trees, view.GetJoinIndexPatches(), *source);
  return IntactHints{std::move(source), std::move(join_index), !has_damage};
}

Status DeleteReplacedSections(FetchScheduler& scheduler, const std::string& database_name,
                              SnapshotLoader& loader, Snapshot& earlier, const Content& latest) {
  if (IsSameSegment(earlier.GetContent().boot(), latest.boot())) return {};
  const FetchContext context{.priority = Priority::kLarge, .reason = "replaced sections"};
  RETURN_IF_ERROR(earlier.LoadBootParts(context));
  std::vector<SectionInfo> objects = earlier.OpenJoinIndex()->ListSections();
  if (!IsCheckedBySizes(objects)) return {};
  ASSIGN_OR_RETURN(const auto latest_snapshot, loader.LoadSnapshot(latest, context));
  RETURN_IF_ERROR(latest_snapshot->LoadBootParts(context));
  std::map<std::string, uint64_t> stored_checksums;
  for (const SectionInfo& object : latest_snapshot->OpenJoinIndex()->ListSections()) {
    if (!object.is_embedded) stored_checksums[object.name] = object.checksum;
  }
  std::erase_if(objects, [&](const SectionInfo& object) {
    const auto stored = stored_checksums.find(object.name);
    return stored == stored_checksums.end() || stored->second == object.checksum;
  });
  return RunInParallel(scheduler.GetRuntime(), objects.size(), kDeleteConcurrency,
                       [&](size_t index) {
                         return scheduler
                             .Execute({.method = StoreMethod::kDelete,
                                       .key = GetSectionKey(database_name, objects[index].name)},
                                      {.context = context, .tenant = database_name})
                             .status();
                       });
}

}  // namespace coldpage
