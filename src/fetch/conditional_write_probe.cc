#include <array>

#include "fetch/fetch_scheduler.h"

namespace coldpage {
namespace {

// Has the form of an ETag, and is the MD5 of no known content.
constexpr std::string_view kUnusedEtag = "\"00000000000000000000000000000000\"";
constexpr const char* kCreatedBody = "created";

FetchOptions GetProbeOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "probe conditional writes"}};
}

Result<StoreResponse> WriteProbe(FetchScheduler& scheduler, StoreRequest request,
                                 std::string body) {
  request.method = StoreMethod::kPut;
  request.body = Bytes(std::move(body));
  return scheduler.Execute(std::move(request), GetProbeOptions());
}

// Returns the ETag of the probe object, which must hold `body`. A retried write that applied the
// first time is refused the second time, so a refusal alone proves nothing.
Result<std::string> ConfirmWrite(FetchScheduler& scheduler, const StoreRequest& request,
                                 const std::string& body, std::string_view condition) {
  const Result<StoreResponse> written = WriteProbe(scheduler, request, body);
  if (written.ok()) return written->etag;
  if (written.status().code() != StatusCode::kPreconditionFailed) return written.status();
  const Result<StoreResponse> stored = scheduler.Execute({.key = request.key}, GetProbeOptions());
  if (stored.ok() && stored->body.view() == body) return stored->etag;
  if (!stored.ok() && stored.status().code() != StatusCode::kNotFound) return stored.status();
  if (stored.ok() && stored->body.view() != kCreatedBody) {
    return MakeError(StatusCode::kUnavailable, "the reply for object {} is damaged", request.key);
  }
  return MakeError(StatusCode::kUnsupported,
                   "the store refused a write whose {} condition was true", condition);
}

Status ConfirmRefusal(FetchScheduler& scheduler, const StoreRequest& request,
                      std::string_view condition) {
  const Result<StoreResponse> written = WriteProbe(scheduler, request, "refused");
  if (written.status().code() == StatusCode::kPreconditionFailed) return {};
  RETURN_IF_ERROR(written);
  return MakeError(StatusCode::kUnsupported,
                   "the store ignores {} on writes, so concurrent writers would lose commits",
                   condition);
}

Status CheckConditions(FetchScheduler& scheduler, const std::string& key) {
  const StoreRequest create_request{.key = key, .if_none_match = "*"};
  ASSIGN_OR_RETURN(const std::string etag,
                   ConfirmWrite(scheduler, create_request, kCreatedBody, "If-None-Match"));
  if (etag.empty()) return {StatusCode::kUnsupported, "the store returns no ETag for a write"};
  // Both false conditions are false before and after the replacement, so the order is irrelevant.
  std::array<Status, 3> results;
  RETURN_IF_ERROR(
      RunInParallel(scheduler.GetRuntime(), results.size(), results.size(), [&](size_t index) {
        if (index == 0) {
          results[0] = ConfirmRefusal(scheduler, create_request, "If-None-Match");
        } else if (index == 1) {
          results[1] = ConfirmRefusal(scheduler, {.key = key, .if_match = std::string(kUnusedEtag)},
                                      "If-Match");
        } else {
          results[2] =
              ConfirmWrite(scheduler, {.key = key, .if_match = etag}, "replaced", "If-Match")
                  .status();
        }
        return Status();
      }));
  RETURN_IF_ERROR(results[0]);
  RETURN_IF_ERROR(results[1]);
  Status status = std::move(results[2]);
  std::string bare_etag = etag;
  if (status.code() == StatusCode::kUnsupported && std::erase(bare_etag, '"') > 0 &&
      WriteProbe(scheduler, {.key = key, .if_match = bare_etag}, "replaced").ok()) {
    return {StatusCode::kUnsupported,
            "the store returns quoted ETags but accepts only bare ones in If-Match; set "
            "COLDPAGE_S3_BARE_ETAGS=1"};
  }
  return status;
}

}  // namespace

Status ProbeConditionalWrites(FetchScheduler& scheduler) {
  const std::string key = fmt::format("probes/{:016x}", scheduler.GetRuntime().GenerateRandom());
  const Status status = CheckConditions(scheduler, key);
  // An object that is left behind is a few bytes and affects nothing.
  FetchOptions delete_options = GetProbeOptions();
  delete_options.should_retry = false;
  std::ignore = scheduler.Execute({.method = StoreMethod::kDelete, .key = key}, delete_options);
  return status.ok() ? status : status.AddContext("probing conditional writes");
}

}  // namespace coldpage
