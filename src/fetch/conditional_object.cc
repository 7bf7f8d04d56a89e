#include "fetch/conditional_object.h"

namespace coldpage {

Result<StoreResponse> ConditionalObject::ReadObject(const std::string& known_etag) const {
  Result<StoreResponse> response =
      is_intact_ ? ReadConfirmedObject(scheduler_, key_, options_, is_intact_)
                 : scheduler_.Execute({.key = key_, .if_none_match = known_etag}, options_);
  if (response.status().code() == StatusCode::kNotFound) return StoreResponse();
  return response;
}

Result<std::string> ConditionalObject::WriteObject(const std::string& etag, Bytes body) const {
  StoreRequest request{.method = StoreMethod::kPut, .key = key_, .body = std::move(body)};
  request.if_match = etag;
  if (etag.empty()) request.if_none_match = "*";
  ASSIGN_OR_RETURN(StoreResponse response, scheduler_.Execute(std::move(request), options_));
  return std::move(response.etag);
}

Status ConditionalObject::WriteUnlessChanged(const std::string& etag, Bytes body) const {
  const Status status = WriteObject(etag, std::move(body)).status();
  return status.code() == StatusCode::kPreconditionFailed ? Status() : status;
}

Status ConditionalObject::UpdateObject(const Edit& edit, const ConflictPolicy& policy) const {
  Runtime& runtime = scheduler_.GetRuntime();
  for (int attempt_count = 1; attempt_count <= policy.max_attempt_count; ++attempt_count) {
    ASSIGN_OR_RETURN(const StoreResponse stored, ReadObject());
    ASSIGN_OR_RETURN(std::optional<Bytes> body, edit(stored));
    Status status = body ? WriteObject(stored.etag, *std::move(body)).status() : Status();
    if (status.code() != StatusCode::kPreconditionFailed) return status;
    if (!policy.backoff) continue;
    runtime.SleepFor(policy.backoff->ComputeDelay(attempt_count, runtime.GenerateRandom()));
  }
  return MakeError(policy.error_code, "other processes keep replacing {}", key_);
}

}  // namespace coldpage
