#include "db/store_format_tracker.h"

#include <algorithm>

#include "db/confirmed_read.h"
#include "db/upgrade.h"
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
  if (reader.ok()) return FormatObject{response->etag, format};
  GetLogger().warn("the object \"{}\" is damaged; assuming store format {}", kFormatKey,
                   kPreviousStoreFormat);
  return FormatObject{.etag = response->etag, .is_damaged = true};
}

// Replaces the object with ETag `etag`, or creates it if `etag` is empty. Returns the stored
// format, which is another writer's if that write came first.
Result<StoreFormat> WriteFormatObject(FetchScheduler& scheduler, const std::string& etag,
                                      StoreFormat format) {
  std::string payload;
  AppendFixed(payload, format);
  const Result<StoreResponse> response =
      scheduler.Execute({.method = StoreMethod::kPut,
                         .key = kFormatKey,
                         .if_match = etag,
                         .if_none_match = etag.empty() ? "*" : "",
                         .body = Bytes(PrependChecksum(payload, kFormatChecksumSeed))},
                        MakeFormatFetchOptions());
  if (response.ok()) return format;
  if (response.status().code() != StatusCode::kPreconditionFailed) return response.status();
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler));
  return object.format;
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

}  // namespace

Status StoreFormatTracker::PrepareForWrites() {
  if (options_.store_format) return {};
  ASSIGN_OR_RETURN(const StoreFormat format, ReadOrCreateObject());
  RETURN_IF_ERROR(AdoptFormat(format));
  is_prepared_ = true;
  // A node checks its members continuously, through CheckMemberFormats.
  const bool is_node = options_.lease && !options_.lease->url.empty();
  if (format == kNewestStoreFormat || is_node || !options_.peer_client) return {};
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
  const Result<StoreFormat> format = WriteFormatObject(scheduler_, object.etag, kNewestStoreFormat);
  if (IsTransientError(format.status().code())) {
    return MakeError(StatusCode::kCommitUnknown,
                     "the store may or may not be finalized; finalize again: {}",
                     format.status().message());
  }
  RETURN_IF_ERROR(format);
  if (*format >= kNewestStoreFormat) return AdoptFormat(*format);
  return MakeError(StatusCode::kBusy, "another process wrote the object {:?}", kFormatKey);
}

Result<StoreFormat> StoreFormatTracker::ReadOrCreateObject() {
  ASSIGN_OR_RETURN(const FormatObject object, ReadFormatObject(scheduler_));
  if (!object.etag.empty()) return object.format;
  ASSIGN_OR_RETURN(const StoreFormat format, InferStoreFormat(scheduler_));
  return WriteFormatObject(scheduler_, "", format);
}

Status StoreFormatTracker::AdoptFormat(StoreFormat format) {
  if (format > kNewestStoreFormat) {
    return MakeError(StatusCode::kUnsupported,
                     "the store has format {}, but this build reads up to format {}; install a "
                     "newer release",
                     format, kNewestStoreFormat);
  }
  if (format == kNewestStoreFormat) format_ = format;
  return {};
}

}  // namespace coldpage
