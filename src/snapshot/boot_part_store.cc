#include "snapshot/boot_part_store.h"

#include "snapshot/striped_read.h"
#include "util/cancellable_wait.h"

namespace coldpage {
namespace {

constexpr size_t kUploadConcurrency = 64;

std::pair<uint64_t, uint64_t> GetPartPosition(const SegmentRef& reference) {
  return {reference.object_identity(), reference.offset()};
}

SectionInfo DescribePart(const std::vector<SegmentRef>& references, size_t part_index) {
  return DescribeBootPart(references[part_index], references.size(), part_index);
}

// Returns a copy, since a slice would keep the other parts of its reply in memory.
Bytes ExtractPart(const SegmentRef& reference, uint64_t reply_offset, const Bytes& reply) {
  const uint64_t start = std::min<uint64_t>(reference.offset() - reply_offset, reply.size());
  return Bytes(std::string(reply.view().substr(start, reference.length())));
}

}  // namespace

BootPartSet BootPartStore::InstallCachedParts(const ContentView& view,
                                              const TableBucketSet& buckets) {
  const BootParts* parts = view.GetBootParts();
  if (parts == nullptr) return {};
  BootPartSet missing_parts = parts->ListMissingParts(buckets);
  for (size_t index = 0; missing_parts.any() && index < missing_parts.size(); ++index) {
    if (missing_parts[index] && InstallCachedPart(*parts, index)) missing_parts.reset(index);
  }
  return missing_parts;
}

bool BootPartStore::InstallCachedPart(const BootParts& parts, size_t part_index) {
  Bytes bytes = sections_->FindSection(DescribePart(parts.GetReferences(), part_index));
  return !bytes.empty() && parts.InstallPart(part_index, std::move(bytes)).ok();
}

void BootPartStore::PrefetchParts(const ContentView& view, const FetchContext& context) {
  const BootParts* parts = view.GetBootParts();
  // LoadParts reports any error.
  if (parts != nullptr) std::ignore = RequestParts(view, parts->ListMissingParts(), context);
}

void BootPartStore::CallWhenPartsArrive(const ContentView& view, Task callback) {
  std::vector<std::shared_ptr<SharedRequest>> requests =
      sections_->ListRequestsInFlight(ListBootParts(view));
  MutexLock lock(mutex_);
  for (const auto& [position, request] : in_flight_) requests.push_back(request);
  lock.unlock();
  SharedRequest::CallWhenFinished(requests,
                                  [callback = std::move(callback)](const Status&) { callback(); });
}

TableBucketSet BootPartStore::ListBucketsInFlight(const ContentView& view) {
  const BootParts* parts = view.GetBootParts();
  if (parts == nullptr) return {};
  BootPartSet missing_parts = parts->ListMissingParts();
  for (size_t index = 0; index < missing_parts.size(); ++index) {
    if (!missing_parts[index] ||
        sections_->IsSectionInFlight(DescribePart(parts->GetReferences(), index))) {
      continue;
    }
    const MutexLock lock(mutex_);
    missing_parts[index] = in_flight_.contains(GetPartPosition(parts->GetReferences()[index]));
  }
  return missing_parts;
}

Status BootPartStore::WaitForArrival(const Future<Status>& arrival, const FetchContext& context) {
  if (context.scope) return WaitUnlessCancelled(access_->GetRuntime(), arrival);
  std::ignore = arrival.WaitForValue();
  return {};
}

Status BootPartStore::LoadMoreParts(const ContentView& view, const FetchContext& context) {
  const BootParts* parts = view.GetBootParts();
  if (parts == nullptr) return {};
  const BootPartSet missing_parts = parts->ListMissingParts();
  std::vector<SectionInfo> hints;
  for (size_t index = 0; index < parts->GetReferences().size(); ++index) {
    if (missing_parts[index]) hints.push_back(DescribePart(parts->GetReferences(), index));
  }
  const auto requests = sections_->ListRequestsInFlight(hints);
  // A hint is cached before its request ends, so the cache is tested after the requests.
  if (InstallCachedParts(view, TableBucketSet().set()) != missing_parts) return {};
  if (requests.empty()) {
    const TableBucketSet buckets = ListBucketsInFlight(view);
    return LoadParts(view, buckets.any() ? buckets : TableBucketSet().set(), context);
  }
  // The bundle has requests for all parts, but arrives about half a round after the predicted ones.
  const Future<Status> first_arrival(access_->GetRuntime());
  for (const auto& request : requests) {
    SharedRequest::CallWhenFinished({request},
                                    [first_arrival](const Status&) { first_arrival.SetValue({}); });
  }
  return WaitForArrival(first_arrival, context);
}

Status BootPartStore::LoadParts(const ContentView& view, const TableBucketSet& buckets,
                                const FetchContext& context) {
  // A part whose hint is stale takes another iteration, and so does a damaged reply.
  for (int damaged_count = 0;;) {
    const BootPartSet missing_parts = InstallCachedParts(view, buckets);
    if (missing_parts.none()) return {};
    ASSIGN_OR_RETURN(const PartRequests requests, RequestParts(view, missing_parts, context));
    // Without load, a wake takes this extra round once, and not for each further table.
    if (!requests.reads.empty() && access_->scheduler.AllowsOptionalWork()) {
      PrefetchParts(view, {.priority = Priority::kLarge});
    }
    RETURN_IF_ERROR(WaitForArrival(sections_->JoinSectionsInFlight(requests.hints), context));
    Status damage;
    ObjectName damaged_object;
    for (const auto& [index, request] : requests.reads) {
      RETURN_IF_ERROR(
          WaitForArrival(SharedRequest::JoinAll(access_->GetRuntime(), {request}), context));
      const SegmentRef& reference = view.GetBootParts()->GetReferences()[index];
      ASSIGN_OR_RETURN(const ObjectName name,
                       FindObjectName(view.GetContent(), reference.object_identity()));
      const Result<Bytes>& reply = request->WaitForResult();
      if (!reply.ok()) return access_->ExplainFailedRead(name, reply.status());
      Status status = view.GetBootParts()->InstallPart(
          index, ExtractPart(reference, request->GetOffset(), *reply));
      if (status.ok()) continue;
      damage = std::move(status);
      damaged_object = name;
    }
    if (!damage.ok() && ++damaged_count == kMaxFetchAttemptCount) {
      return access_->ExplainFailedRead(damaged_object, damage);
    }
  }
}

Status BootPartStore::StoreHints(const ContentView& view) {
  RETURN_IF_ERROR(LoadParts(view, TableBucketSet().set(), {.priority = Priority::kBackground}));
  const std::vector<SectionInfo> parts = ListBootParts(view);
  return RunInParallel(access_->GetRuntime(), parts.size(), kUploadConcurrency, [&](size_t index) {
    Bytes bytes = sections_->FindSection(parts[index]);
    // The hint of a part that the cache has evicted is left to the next repair.
    return bytes.empty() ? Status() : sections_->StoreSection(parts[index], std::move(bytes));
  });
}

Result<BootPartStore::PartRequests> BootPartStore::RequestParts(const ContentView& view,
                                                                const BootPartSet& missing_parts,
                                                                const FetchContext& context) {
  const std::vector<SegmentRef>& references = view.GetBootParts()->GetReferences();
  PartRequests requests;
  std::map<std::pair<uint64_t, uint64_t>, size_t> unrequested_indexes;
  for (size_t index = 0; index < references.size(); ++index) {
    if (!missing_parts[index]) continue;
    RETURN_IF_ERROR(FindObjectName(view.GetContent(), references[index].object_identity()));
    if (SectionInfo hint = DescribePart(references, index); sections_->IsSectionInFlight(hint)) {
      requests.hints.push_back(std::move(hint));
      continue;
    }
    // A hint is cached before its request ends, so the cache is tested after the requests.
    if (InstallCachedPart(*view.GetBootParts(), index)) continue;
    const MutexLock lock(mutex_);
    if (const auto found = in_flight_.find(GetPartPosition(references[index]));
        found != in_flight_.end()) {
      requests.reads[index] = found->second;
    } else {
      unrequested_indexes[GetPartPosition(references[index])] = index;
    }
  }
  if (unrequested_indexes.empty()) return requests;

  std::vector<ObjectRange> ranges;
  ranges.reserve(unrequested_indexes.size());
  for (const auto& [position, index] : unrequested_indexes) {
    ranges.push_back({position.first, {position.second, references[index].length()}});
  }
  // A query can join the requests of background work.
  const Priority priority = std::min(context.priority, Priority::kLarge);
  ranges = access_->scheduler.MergeRanges(std::move(ranges), priority);
  const FetchSize size = GetFetchSize(ranges);
  // The requests serve every reader of the database, so they do not end with this one.
  const FetchOptions options = access_->MakeRoundOptions(
      {priority, context.trace, "boot segment parts"}, size.request_count, size.byte_count, false);
  for (const auto& [identity, range] : ranges) {
    const auto request = std::make_shared<SharedRequest>(access_->GetRuntime(), range.offset);
    std::vector<SegmentRef> read_references;
    for (auto entry = unrequested_indexes.lower_bound({identity, range.offset});
         entry != unrequested_indexes.lower_bound({identity, range.offset + range.length});
         ++entry) {
      requests.reads[entry->second] = request;
      read_references.push_back(references[entry->second]);
    }
    MutexLock lock(mutex_);
    for (const SegmentRef& reference : read_references) {
      in_flight_[GetPartPosition(reference)] = request;
    }
    lock.unlock();
    StartStripedRead(
        access_->scheduler,
        {GetObjectKey(access_->database_name, *FindObjectName(view.GetContent(), identity)), range},
        options,
        std::bind_front(&BootPartStore::FinishRead, shared_from_this(), read_references, request));
  }
  return requests;
}

void BootPartStore::FinishRead(const std::vector<SegmentRef>& references,
                               const std::shared_ptr<SharedRequest>& request, Result<Bytes> bytes) {
  for (const SegmentRef& reference : references) {
    const Bytes part = bytes.ok() ? ExtractPart(reference, request->GetOffset(), *bytes) : Bytes();
    if (bytes.ok() && ComputeChecksum(part.view()) == reference.checksum()) {
      access_->cache->InsertMetadata(access_->MakeSectionKey(reference.checksum()), part);
    }
    const MutexLock lock(mutex_);
    in_flight_.erase(GetPartPosition(reference));
  }
  request->Finish(std::move(bytes));
}

}  // namespace coldpage
