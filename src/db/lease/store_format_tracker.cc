#include "db/lease/store_format_tracker.h"

#include <algorithm>

#include "db/lease/old_holders.h"
#include "db/manifest/retention.h"
#include "fetch/conditional_object.h"
#include "format/keys.h"
#include "util/checksummed_payload.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr const char* kFormatKey = "format";
constexpr uint64_t kFormatChecksumSeed = 1;
// The flags are the high bits of the stored format number, so a build that ignores them refuses the
// store.
constexpr int kStoreFlagsShift = 16;
constexpr uint32_t kRootListingKeyCount = 100;
// Nodes that start together must not each read every lease.
constexpr size_t kMaxStartCheckLeaseCount = 32;
// A client request waits for this optional read, also during an outage of the store.
constexpr Duration kRestoreWindowPollTimeout = std::chrono::milliseconds(500);

struct FormatObject {
  std::string etag;  // Empty if the object does not exist.
  StoreFormat format = kUnrecordedStoreFormat;
  uint64_t restore_window = 0;  // As Manifest::extended_restore_window.
  StoreFlags flags = 0;
  bool is_damaged = false;
};

FetchOptions MakeFormatFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "format"}};
}

ConditionalObject GetStoredFormat(FetchScheduler& scheduler,
                                  const FetchOptions& options = MakeFormatFetchOptions()) {
  return {scheduler, kFormatKey, options, [](std::string_view bytes) {
            return OpenChecksummedPayload(bytes, kFormatChecksumSeed).ok();
          }};
}

Result<FormatObject> ReadFormatObject(FetchScheduler& scheduler,
                                      const FetchOptions& options = MakeFormatFetchOptions()) {
  ASSIGN_OR_RETURN(const StoreResponse response, GetStoredFormat(scheduler, options).ReadObject());
  if (response.etag.empty()) return FormatObject();
  ByteReader reader = OpenChecksummedPayload(response.body.view(), kFormatChecksumSeed);
  const auto number = reader.ReadFixed<uint32_t>();
  const StoreFlags flags = (number >> kStoreFlagsShift) & kKnownStoreFlags;
  const StoreFormat format = number ^ (flags << kStoreFlagsShift);
  const uint64_t restore_window = reader.IsAtEnd() ? 0 : reader.ReadFixed<uint64_t>();
  if (reader.ok()) return FormatObject{response.etag, format, restore_window, flags};
  GetLogger().warn("the object \"{}\" is damaged; assuming store format {}", kFormatKey,
                   kOldestWritableStoreFormat);
  return FormatObject{
      .etag = response.etag, .format = kOldestWritableStoreFormat, .is_damaged = true};
}

// Replaces the object with the ETag of `object`, or creates it if that is empty. Returns the stored
// object, which is another writer's if that write came first.
Result<FormatObject> WriteFormatObject(FetchScheduler& scheduler, FormatObject object) {
  std::string payload;
  AppendFixed<uint32_t>(payload, object.format | (object.flags << kStoreFlagsShift));
  if (object.restore_window != 0) AppendFixed(payload, object.restore_window);
  const Result<std::string> etag = GetStoredFormat(scheduler).WriteObject(
      object.etag, Bytes(PrependChecksum(payload, kFormatChecksumSeed)));
  if (etag.status().code() == StatusCode::kPreconditionFailed) return ReadFormatObject(scheduler);
  ASSIGN_OR_RETURN(object.etag, etag);
  return object;
}

bool HasNodeUrl(const EngineOptions& options) {
  return options.lease && !options.lease->url.empty();
}

// Returns the content that a missing object gets. Only an earlier release can have written a lease
// or a manifest to such a store.
Result<FormatObject> InferFormatObject(FetchScheduler& scheduler) {
  ASSIGN_OR_RETURN(
      const StoreResponse page,
      scheduler.ListFirstEntries({.delimiter = "/", .max_key_count = kRootListingKeyCount},
                                 MakeFormatFetchOptions(), kRootListingKeyCount));
  if (!page.continuation_token.empty() ||
      std::ranges::count(page.common_prefixes, kLeasePrefix) > 0) {
    return FormatObject();
  }
  // A prefix alone can be this process's first import, which uploads objects during this call.
  for (const std::string& prefix : page.common_prefixes) {
    const std::optional<std::string> database_name = ParseDatabasePrefix(prefix);
    if (!database_name) continue;
    const Result<StoreResponse> manifest =
        scheduler.Execute({.key = GetManifestKey(*database_name)}, MakeFormatFetchOptions());
    if (manifest.ok()) return FormatObject();
    if (manifest.status().code() != StatusCode::kNotFound) return manifest.status();
  }
  return FormatObject{.format = kNewestStoreFormat,
                      .flags = kHasCatalogMarkers | kHasRangeShards | kHasChangeFeed};
}

Result<FormatObject> ReadOrInferFormatObject(FetchScheduler& scheduler) {
  ASSIGN_OR_RETURN(FormatObject object, ReadFormatObject(scheduler));
  if (!object.etag.empty()) return object;
  ASSIGN_OR_RETURN(object, InferFormatObject(scheduler));
  if (object.format == kNewestStoreFormat) return object;
  // Another process of this build can have created the object and a manifest since the first read.
  return ReadFormatObject(scheduler);
}

Status MakeDamagedFormatError(StatusCode code) {
  return MakeError(
      code, "the object {:?} is damaged; if that persists, run `coldpage upgrade --finalize`",
      kFormatKey);
}

Status CheckIsKnownFormat(StoreFormat format) {
  if (format <= kNewestStoreFormat) return {};
  return MakeError(
      StatusCode::kUnsupported,
      "the store has format {}, but this build reads up to format {}; install a newer release",
      format, kNewestStoreFormat);
}

}  // namespace

Result<StoreFormat> CopyFormatObject(FetchScheduler& source, FetchScheduler& destination) {
  ASSIGN_OR_RETURN(const FormatObject original, ReadFormatObject(source));
  ASSIGN_OR_RETURN(const FormatObject copy, ReadFormatObject(destination));
  const StoreFormat format = std::max(original.format, copy.format);
  RETURN_IF_ERROR(CheckIsKnownFormat(format));
  const bool is_current = !copy.etag.empty() && !copy.is_damaged && copy.format == format &&
                          copy.restore_window == original.restore_window;
  if (original.etag.empty() || original.is_damaged || is_current) return format;
  ASSIGN_OR_RETURN(const auto leases, ReadUnrevokedLeases(destination, SIZE_MAX));
  for (const LeaseRecord& lease : leases) {
    if (lease.build.max_format >= format || copy.format == format) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "process {:?} uses the destination, and cannot read store format {}; stop it, "
                     "and run `coldpage upgrade --finalize` there",
                     lease.node_id, format);
  }
  RETURN_IF_ERROR(
      WriteFormatObject(destination, {copy.etag, format, original.restore_window, copy.flags}));
  return format;
}

Status StoreFormatTracker::PrepareForWrites() {
  if (options_.store_format) return {};
  ASSIGN_OR_RETURN(const StoreFormat format, ReadOrCreateObject());
  RETURN_IF_ERROR(AdoptFormat(format));
  prepared_format_ = format;
  return {};
}

Status StoreFormatTracker::ExcludeOldReleases(LeaseRevoker& revoker) {
  if (options_.store_format || GetFeatures().fences_old_releases) return {};
  const bool raises_format = prepared_format_ < kOldestWritableStoreFormat;
  if (!raises_format && !HasNodeUrl(options_)) return {};
  const Status holders =
      EndOldHolders(scheduler_, revoker, raises_format ? SIZE_MAX : kMaxStartCheckLeaseCount,
                    [](const LeaseRecord& lease) { return !lease.had_url.has_value(); });
  if (holders.code() == StatusCode::kBusy) {
    return MakeError(
        StatusCode::kUnavailable,
        "these processes run a release before 0.3.0, which this release cannot run "
        "beside: {}. Stop them, or first upgrade them to 0.3.0; see docs/guides/upgrades.md",
        holders.message());
  }
  RETURN_IF_ERROR(holders);
  return raises_format ? RaiseFormat(kOldestWritableStoreFormat) : Status();
}

Status StoreFormatTracker::RefreshFormat() {
  if (prepared_format_ == 0 || format_ == kNewestStoreFormat) return {};
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler_));
  if (!object.is_damaged) return AdoptFormat(object.format);
  return MakeDamagedFormatError(StatusCode::kUnavailable);
}

Result<StoreFormat> StoreFormatTracker::ReadStoreFormat() {
  ASSIGN_OR_RETURN(const FormatObject object, ReadOrInferFormatObject(scheduler_));
  return object.format;
}

Result<StoreFlags> StoreFormatTracker::ReadStoreFlags() {
  ASSIGN_OR_RETURN(const FormatObject object, ReadOrInferFormatObject(scheduler_));
  if (object.is_damaged) return MakeDamagedFormatError(StatusCode::kCorrupt);
  return object.flags;
}

Status StoreFormatTracker::RaiseFormat(StoreFormat format, StoreFlags flags) {
  ASSIGN_OR_RETURN(FormatObject object, ReadFormatObject(scheduler_));
  const auto is_raised = [&] {
    return object.format > format || (object.format == format && (object.flags & flags) == flags);
  };
  if (!is_raised()) {
    ASSIGN_OR_RETURN(object,
                     WriteFormatObject(scheduler_, {object.etag, format, object.restore_window,
                                                    object.flags | flags}));
  }
  if (is_raised()) return AdoptFormat(object.format);
  return MakeError(StatusCode::kBusy, "another process wrote the object {:?}", kFormatKey);
}

void StoreFormatTracker::ExtendRestoreWindow(Manifest& manifest) const {
  manifest.set_extended_restore_window(
      std::max(manifest.extended_restore_window(), restore_window_.load()));
}

Status StoreFormatTracker::RefreshRestoreWindow() {
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler_));
  if (!object.is_damaged) restore_window_ = object.restore_window;
  return {};
}

void StoreFormatTracker::PollRestoreWindow() {
  Runtime& runtime = scheduler_.GetRuntime();
  if (options_.retention.can_shorten_restore_window || runtime.GetTime() < next_poll_time_.load()) {
    return;
  }
  FetchOptions options = MakeFormatFetchOptions();
  options.timeout = kRestoreWindowPollTimeout;
  const Result<FormatObject> object = ReadFormatObject(scheduler_, options);
  if (object.ok() && !object->is_damaged) restore_window_ = object->restore_window;
  next_poll_time_ = runtime.GetTime() + kStoreFormatPollInterval;
}

Result<StoreFormat> StoreFormatTracker::ReadOrCreateObject() {
  ASSIGN_OR_RETURN(FormatObject object, ReadOrInferFormatObject(scheduler_));
  if (object.etag.empty()) {
    ASSIGN_OR_RETURN(object, WriteFormatObject(scheduler_, object));
  }
  const uint64_t window = GetExtendedRestoreWindow(object.restore_window, options_.retention);
  if (HasNodeUrl(options_) && window != object.restore_window && !object.is_damaged &&
      object.format <= kNewestStoreFormat) {
    ASSIGN_OR_RETURN(
        object, WriteFormatObject(scheduler_, {object.etag, object.format, window, object.flags}));
  }
  restore_window_ = object.restore_window;
  return object.format;
}

Status StoreFormatTracker::AdoptFormat(StoreFormat format) {
  RETURN_IF_ERROR(CheckIsKnownFormat(format));
  for (StoreFormat known = format_;
       known < format && !format_.compare_exchange_weak(known, format);) {
  }
  return {};
}

}  // namespace coldpage
