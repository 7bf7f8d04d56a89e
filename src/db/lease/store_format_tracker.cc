#include "db/lease/store_format_tracker.h"

#include <algorithm>

#include "db/base/confirmed_read.h"
#include "db/lifecycle/upgrade.h"
#include "fetch/retry_policy.h"
#include "format/keys.h"
#include "util/checksummed_payload.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr const char* kFormatKey = "format";
constexpr uint64_t kFormatChecksumSeed = 1;
constexpr uint32_t kRootListingKeyCount = 100;

struct FormatObject {
  std::string etag;  // Empty if the object does not exist.
  StoreFormat format = kPreviousStoreFormat;
  uint64_t restore_window = 0;  // As Manifest::extended_restore_window.
  bool is_damaged = false;
};

FetchOptions MakeFormatFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "format"}};
}

Result<FormatObject> ReadFormatObject(FetchScheduler& scheduler) {
  const Result<StoreResponse> response = ReadConfirmedObject(
      scheduler, kFormatKey, MakeFormatFetchOptions(), [](std::string_view bytes) {
        return OpenChecksummedPayload(bytes, kFormatChecksumSeed).ok();
      });
  if (response.status().code() == StatusCode::kNotFound) return FormatObject();
  RETURN_IF_ERROR(response);
  ByteReader reader = OpenChecksummedPayload(response->body.view(), kFormatChecksumSeed);
  const auto format = reader.ReadFixed<StoreFormat>();
  const uint64_t restore_window = reader.IsAtEnd() ? 0 : reader.ReadFixed<uint64_t>();
  if (reader.ok()) return FormatObject{response->etag, format, restore_window};
  GetLogger().warn("the object \"{}\" is damaged; assuming store format {}", kFormatKey,
                   kPreviousStoreFormat);
  return FormatObject{.etag = response->etag, .is_damaged = true};
}

// Replaces the object with the ETag of `object`, or creates it if that is empty. Returns the stored
// object, which is another writer's if that write came first.
Result<FormatObject> WriteFormatObject(FetchScheduler& scheduler, FormatObject object) {
  std::string payload;
  AppendFixed(payload, object.format);
  if (object.restore_window != 0) AppendFixed(payload, object.restore_window);
  const Result<StoreResponse> response =
      scheduler.Execute({.method = StoreMethod::kPut,
                         .key = kFormatKey,
                         .if_match = object.etag,
                         .if_none_match = object.etag.empty() ? "*" : "",
                         .body = Bytes(PrependChecksum(payload, kFormatChecksumSeed))},
                        MakeFormatFetchOptions());
  if (response.status().code() == StatusCode::kPreconditionFailed)
    return ReadFormatObject(scheduler);
  RETURN_IF_ERROR(response);
  object.etag = response->etag;
  return object;
}

bool HasNodeUrl(const EngineOptions& options) {
  return options.lease && !options.lease->url.empty();
}

// Returns the format of a store without the object. Only an earlier release can have written a
// lease or a manifest to it.
Result<StoreFormat> InferStoreFormat(FetchScheduler& scheduler) {
  ASSIGN_OR_RETURN(
      const StoreResponse page,
      scheduler.Execute(
          {.method = StoreMethod::kList, .delimiter = "/", .max_key_count = kRootListingKeyCount},
          MakeFormatFetchOptions()));
  if (!page.continuation_token.empty() ||
      std::ranges::count(page.common_prefixes, kLeasePrefix) > 0) {
    return kPreviousStoreFormat;
  }
  // A prefix alone can be this process's first import, which uploads objects during this call.
  for (const std::string& prefix : page.common_prefixes) {
    const std::optional<std::string> database_name = ParseDatabasePrefix(prefix);
    if (!database_name) continue;
    const Result<StoreResponse> manifest =
        scheduler.Execute({.key = GetManifestKey(*database_name)}, MakeFormatFetchOptions());
    if (manifest.ok()) return kPreviousStoreFormat;
    if (manifest.status().code() != StatusCode::kNotFound) return manifest.status();
  }
  return kNewestStoreFormat;
}

Status CheckIsKnownFormat(StoreFormat format) {
  if (format <= kNewestStoreFormat) return {};
  return MakeError(
      StatusCode::kUnsupported,
      "the store has format {}, but this build reads up to format {}; install a newer release",
      format, kNewestStoreFormat);
}

}  // namespace

Status CopyFormatObject(FetchScheduler& source, FetchScheduler& destination) {
  ASSIGN_OR_RETURN(const FormatObject original, ReadFormatObject(source));
  ASSIGN_OR_RETURN(const FormatObject copy, ReadFormatObject(destination));
  const StoreFormat format = std::max(original.format, copy.format);
  RETURN_IF_ERROR(CheckIsKnownFormat(format));
  const bool is_current = !copy.etag.empty() && !copy.is_damaged && copy.format == format &&
                          copy.restore_window == original.restore_window;
  if (original.etag.empty() || original.is_damaged || is_current) return {};
  ASSIGN_OR_RETURN(const auto leases, ReadUnrevokedLeases(destination, SIZE_MAX));
  for (const LeaseRecord& lease : leases) {
    if (lease.build.max_format >= format || copy.format == format) continue;
    return MakeError(StatusCode::kAlreadyExists,
                     "process {:?} uses the destination, and cannot read store format {}; stop it, "
                     "and run `coldpage upgrade --finalize` there",
                     lease.node_id, format);
  }
  return WriteFormatObject(destination, {copy.etag, format, original.restore_window}).status();
}

Status StoreFormatTracker::PrepareForWrites() {
  if (options_.store_format) return {};
  ASSIGN_OR_RETURN(const StoreFormat format, ReadOrCreateObject());
  RETURN_IF_ERROR(AdoptFormat(format));
  is_prepared_ = true;
  // A node checks its members continuously, through CheckMemberFormats.
  if (GetFeatures().polls_leases || HasNodeUrl(options_) || !options_.peer_client) return {};
  return CheckForObsoleteNodes(scheduler_, *options_.peer_client);
}

Status StoreFormatTracker::CheckMemberFormats() const {
  if (!options_.lease || !options_.lease->check_member_formats) return {};
  return options_.lease->check_member_formats();
}

Status StoreFormatTracker::RefreshFormat() {
  if (!is_prepared_ || format_ == kNewestStoreFormat) return {};
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler_));
  if (!object.is_damaged) return AdoptFormat(object.format);
  return MakeError(
      StatusCode::kUnavailable,
      "the object {:?} is damaged; if that persists, run `coldpage upgrade --finalize`",
      kFormatKey);
}

Result<StoreFormat> StoreFormatTracker::ReadStoreFormat() {
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler_));
  if (object.etag.empty()) return InferStoreFormat(scheduler_);
  return object.format;
}

Status StoreFormatTracker::StoreNewestFormat() {
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler_));
  if (object.format >= kNewestStoreFormat) return AdoptFormat(object.format);
  const Result<FormatObject> stored =
      WriteFormatObject(scheduler_, {object.etag, kNewestStoreFormat, object.restore_window});
  if (IsTransientError(stored.status().code())) {
    return MakeError(StatusCode::kCommitUnknown,
                     "the store may or may not be finalized; finalize again: {}",
                     stored.status().message());
  }
  RETURN_IF_ERROR(stored);
  if (stored->format >= kNewestStoreFormat) return AdoptFormat(stored->format);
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

Result<StoreFormat> StoreFormatTracker::ReadOrCreateObject() {
  ASSIGN_OR_RETURN(FormatObject object, ReadFormatObject(scheduler_));
  if (object.etag.empty()) {
    ASSIGN_OR_RETURN(object.format, InferStoreFormat(scheduler_));
    ASSIGN_OR_RETURN(object, WriteFormatObject(scheduler_, object));
  }
  const uint64_t window = GetExtendedRestoreWindow(object.restore_window, options_.retention);
  if (HasNodeUrl(options_) && window != object.restore_window && !object.is_damaged &&
      object.format <= kNewestStoreFormat) {
    ASSIGN_OR_RETURN(object, WriteFormatObject(scheduler_, {object.etag, object.format, window}));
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
