#include "snapshot/section_store.h"

#include "snapshot/boot_part_hints.h"
#include "snapshot/striped_read.h"
#include "util/cancellable_wait.h"

namespace coldpage {
namespace {

// After this time, another process may have replaced or repaired a section.
constexpr Duration kObservationLifetime = std::chrono::seconds(10);
// A smaller directory decodes in under 0.1 ms, which is not worth its share of the memory cache.
constexpr size_t kMinCachedTreeCount = 256;

}  // namespace

DecodedDirectory SectionStore::LoadDirectory(const ContentView& view) const {
  const BootParts* parts = view.GetBootParts();
  const CacheKey key{access_->database_id, EntryKind::kDecodedDirectory,
                     view.GetContent().boot().checksum(),
                     parts != nullptr ? std::hash<BootPartSet>()(parts->ListMissingParts()) : 0};
  MemoryCache& cache = access_->cache->GetMemory();
  if (DecodedDirectory trees = cache.Find<std::vector<TreeEntry>>(key)) return trees;
  auto trees = std::make_shared<const std::vector<TreeEntry>>(DecodeInstalledDirectory(view));
  if (trees->size() < kMinCachedTreeCount) return trees;
  size_t byte_count =
      GetBootBytes(view.GetContent());  // The embedded sections keep the segment in memory.
  for (const TreeEntry& tree : *trees) {
    byte_count += sizeof(tree) + tree.name.size() + tree.sections.size() * sizeof(SectionEntry);
  }
  cache.Insert(key, trees, byte_count, RetentionClass::kDecoded);
  return trees;
}

void SectionStore::UsePreloadFile(std::shared_ptr<PreloadStore> store, PreloadIndex index) {
  auto file = std::make_shared<const PreloadFile>(PreloadFile{std::move(store), std::move(index)});
  const MutexLock lock(mutex_);
  preload_file_ = std::move(file);
}

void SectionStore::SelectPreloadedParts(std::span<const SectionInfo> sections,
                                        std::span<const SectionEstimate> predicted) {
  const auto is_predicted = [&](const SectionInfo& object) {
    return std::ranges::count(predicted, object.name, &SectionEstimate::name) > 0;
  };
  std::vector<uint64_t> predicted_checksums;
  std::vector<uint64_t> deferred_checksums;
  for (const SectionInfo& section : sections) {
    const std::vector<SectionInfo> objects = ListSectionObjects(section);
    if (std::ranges::none_of(objects, is_predicted)) continue;
    for (const SectionInfo& object : objects) {
      (is_predicted(object) ? predicted_checksums : deferred_checksums).push_back(object.checksum);
    }
  }
  // The first statement ends within two rounds.
  const Duration wake_time = 2 * access_->scheduler.GetCostModel().EstimateRoundTime();
  MutexLock lock(mutex_);
  deferred_part_checksums_.insert(deferred_checksums.begin(), deferred_checksums.end());
  deferral_end_time_ = access_->GetRuntime().GetTime() + wake_time;
  const std::shared_ptr<const PreloadFile> file = preload_file_;
  lock.unlock();
  if (file) file->store->ReadAhead(access_->database_id, file->index, predicted_checksums);
}

Bytes SectionStore::FindSection(const SectionInfo& section) {
  const CacheKey key = access_->MakeSectionKey(section.checksum);
  Bytes bytes = access_->cache->FindMetadata(key);
  if (!bytes.empty()) return bytes;
  MutexLock lock(mutex_);
  const std::shared_ptr<const PreloadFile> file = preload_file_;
  if (!IsSectionPreloaded(section)) return {};
  lock.unlock();
  bytes = LoadPreloadedSection(*file, section.checksum);
  lock.lock();
  if (bytes.empty()) preload_file_.reset();
  return bytes;
}

Bytes SectionStore::LoadPreloadedSection(const PreloadFile& file, uint64_t checksum) const {
  const CacheKey key = access_->MakeSectionKey(checksum);
  if (const auto cached = access_->cache->GetMemory().Find<Bytes>(key)) return *cached;
  Bytes bytes = file.store->ReadBlob(access_->database_id, file.index, checksum);
  if (!bytes.empty()) access_->cache->InsertMetadataInMemory(key, bytes);
  return bytes;
}

bool SectionStore::IsSectionPreloaded(const SectionInfo& section) const {
  return preload_file_ && preload_file_->index.blobs.contains(section.checksum) &&
         !(deferred_part_checksums_.contains(section.checksum) &&
           access_->GetRuntime().GetTime() < deferral_end_time_);
}

bool SectionStore::IsSectionCached(const SectionInfo& section) const {
  return IsSectionPreloaded(section) ||
         access_->cache->Contains(access_->MakeSectionKey(section.checksum));
}

bool SectionStore::IsSectionRequested(const SectionInfo& section) {
  const MutexLock lock(mutex_);
  return section.is_embedded || in_flight_.contains(section.name) ||
         IsRecentlyMismatched(section) || IsSectionCached(section);
}

bool SectionStore::IsSectionInFlight(const SectionInfo& section) {
  const MutexLock lock(mutex_);
  return in_flight_.contains(section.name);
}

std::vector<std::shared_ptr<SharedRequest>> SectionStore::ListRequestsInFlight(
    std::span<const SectionInfo> sections) {
  std::vector<std::shared_ptr<SharedRequest>> requests;
  for (const SectionInfo& section : sections) {
    const MutexLock lock(mutex_);
    const auto found = in_flight_.find(section.name);
    if (found != in_flight_.end()) requests.push_back(found->second);
  }
  return requests;
}

Future<Status> SectionStore::JoinSectionsInFlight(std::span<const SectionInfo> sections) {
  return SharedRequest::JoinAll(access_->GetRuntime(), ListRequestsInFlight(sections));
}

Future<Status> SectionStore::FetchSections(std::span<const SectionEstimate> sections,
                                           const FetchOptions& options) {
  std::vector<std::shared_ptr<SharedRequest>> requests;
  RequestSections(sections, options, requests);
  return SharedRequest::JoinAll(access_->GetRuntime(), requests);
}

void SectionStore::RequestSections(std::span<const SectionEstimate> sections,
                                   const FetchOptions& options,
                                   std::vector<std::shared_ptr<SharedRequest>>& requests) {
  for (const SectionEstimate& section : sections) {
    MutexLock lock(mutex_);
    const auto [entry, is_new] = in_flight_.try_emplace(section.name);
    if (is_new) entry->second = std::make_shared<SharedRequest>(access_->GetRuntime());
    requests.push_back(entry->second);
    lock.unlock();
    if (is_new) StartSectionRead(section, requests.back(), options);
  }
}

void SectionStore::StartSectionRead(const SectionEstimate& section,
                                    std::shared_ptr<SharedRequest> request, FetchOptions options) {
  options.context.reason = "section " + section.name;
  options.timeout = kHintTimeout;
  StartStripedRead(
      access_->scheduler,
      {.key = GetSectionKey(access_->database_name, section.name), .expected_bytes = section.size},
      std::move(options),
      std::bind_front(&SectionStore::FinishSection, shared_from_this(), section.name,
                      std::move(request)));
}

Future<Status> SectionStore::FetchMissingSections(std::span<const SectionInfo> sections,
                                                  const FetchContext& context) {
  std::vector<std::shared_ptr<SharedRequest>> requests;
  std::vector<SectionEstimate> missing_sections;
  size_t request_count = 0;
  uint64_t byte_count = 0;
  for (const SectionInfo& section : sections) {
    const MutexLock lock(mutex_);
    deferred_part_checksums_.erase(section.checksum);
    if (section.is_embedded || IsRecentlyMismatched(section) || IsSectionCached(section)) {
      continue;
    }
    // Joined under this lock: a request that finished before RequestSections would be sent again.
    if (const auto found = in_flight_.find(section.name); found != in_flight_.end()) {
      requests.push_back(found->second);
      continue;
    }
    missing_sections.push_back({section.name, section.size});
    request_count += GetStripeCount(section.size);
    byte_count += section.size;
  }
  if (!missing_sections.empty()) {
    RequestSections(missing_sections,
                    access_->MakeRoundOptions(context, request_count, byte_count, false), requests);
  }
  return SharedRequest::JoinAll(access_->GetRuntime(), requests);
}

uint64_t SectionStore::HydrateUsedSections(const ContentView& view, uint64_t max_bytes) {
  if (!access_->options.list_used_sections) return 0;
  MutexLock lock(mutex_);
  const std::shared_ptr<const PreloadFile> file = preload_file_;
  lock.unlock();
  const std::set<std::string> used_names = access_->options.list_used_sections();
  std::vector<SectionEstimate> objects;
  std::vector<uint64_t> preloaded_checksums;
  uint64_t byte_count = 0;
  for (const SectionInfo& section :
       JoinIndexReader::Create(LoadDirectory(view), {}, *this)->DescribeSections()) {
    if (section.is_embedded || !used_names.contains(section.name)) continue;
    for (const SectionInfo& object : ListSectionObjects(section)) {
      if (byte_count + object.size > max_bytes) continue;
      if (file && file->index.blobs.contains(object.checksum)) {
        preloaded_checksums.push_back(object.checksum);
      } else if (!IsSectionRequested(object)) {
        objects.push_back({object.name, object.size});
      }
      byte_count += object.size;
    }
  }
  if (!preloaded_checksums.empty()) {
    // Without a thread, each statement reads its own sections.
    std::ignore =
        access_->GetRuntime().TrySpawn([store = weak_from_this(), file, preloaded_checksums] {
          for (const uint64_t checksum : preloaded_checksums) {
            const std::shared_ptr<SectionStore> self = store.lock();
            if (!self || self->LoadPreloadedSection(*file, checksum).empty()) return;
          }
        });
  }
  // Not optional: a statement joins these requests, so a straggler must get a late hedge.
  FetchSections(
      objects, {.context = {.priority = Priority::kSpeculative}, .tenant = access_->database_name});
  return byte_count;
}

std::function<void(Result<Bytes>)> SectionStore::ExpectSection(const SectionInfo& section) {
  if (const auto requests = ListRequestsInFlight({&section, 1}); !requests.empty()) {
    // The reply from the section's own key alone decides whether that key is damaged.
    return [self = shared_from_this(), request = requests.front(), name = section.name,
            key = access_->MakeSectionKey(section.checksum)](Result<Bytes> bytes) {
      if (!bytes.ok()) return;
      self->access_->cache->InsertMetadataInMemory(key, *bytes);
      self->FinishRequest(name, request, std::move(bytes));
    };
  }
  if (IsSectionRequested(section)) return nullptr;
  const auto request = std::make_shared<SharedRequest>(access_->GetRuntime());
  const MutexLock lock(mutex_);
  if (!in_flight_.emplace(section.name, request).second) return nullptr;
  return [self = shared_from_this(), request, name = section.name,
          size = section.size](Result<Bytes> bytes) {
    if (bytes.ok() || !request->HasListeners() || IsBootPartName(name)) {
      return self->FinishSection(name, request, std::move(bytes));
    }
    self->StartSectionRead({name, size}, request,
                           self->access_->MakeRoundOptions({}, GetStripeCount(size), size, false));
  };
}

void SectionStore::WaitForSection(const std::string& section_name) {
  const SectionInfo section{.name = section_name};
  std::ignore = WaitUnlessCancelled(access_->GetRuntime(), JoinSectionsInFlight({&section, 1}));
}

Status SectionStore::StoreSection(const SectionInfo& section, Bytes bytes) {
  RETURN_IF_ERROR(
      access_->scheduler.Execute({.method = StoreMethod::kPut,
                                  .key = GetSectionKey(access_->database_name, section.name),
                                  .body = bytes},
                                 access_->MakeBackgroundOptions("store section")));
  access_->cache->InsertMetadata(access_->MakeSectionKey(section.checksum), bytes);
  const MutexLock lock(mutex_);
  observations_[section.name] = {section.checksum, access_->GetRuntime().GetTime()};
  return {};
}

bool SectionStore::IsSectionDamaged(const SectionInfo& section) {
  const MutexLock lock(mutex_);
  const auto found = observations_.find(section.name);
  return !section.is_embedded && found != observations_.end() &&
         found->second.checksum != section.checksum;
}

bool SectionStore::IsRecentlyMismatched(const SectionInfo& section) const {
  const auto found = observations_.find(section.name);
  return found != observations_.end() && found->second.checksum != section.checksum &&
         access_->GetRuntime().GetTime() < found->second.time + kObservationLifetime;
}

void SectionStore::FinishSection(const std::string& section_name,
                                 const std::shared_ptr<SharedRequest>& request,
                                 Result<Bytes> bytes) {
  const uint64_t checksum = bytes.ok() ? ComputeChecksum(bytes->view()) : 0;
  if (bytes.ok()) access_->cache->InsertMetadata(access_->MakeSectionKey(checksum), *bytes);
  MutexLock lock(mutex_);
  if (bytes.ok() || bytes.status().code() == StatusCode::kNotFound) {
    observations_[section_name] = {checksum, access_->GetRuntime().GetTime()};
  }
  lock.unlock();
  FinishRequest(section_name, request, std::move(bytes));
}

void SectionStore::FinishRequest(const std::string& section_name,
                                 const std::shared_ptr<SharedRequest>& request,
                                 Result<Bytes> bytes) {
  MutexLock lock(mutex_);
  const auto found = in_flight_.find(section_name);
  if (found == in_flight_.end() || found->second != request) return;
  in_flight_.erase(found);
  lock.unlock();
  request->Finish(std::move(bytes));
}

}  // namespace coldpage
