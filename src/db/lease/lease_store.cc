#include "db/lease/lease_store.h"

#include "fetch/confirmed_read.h"

namespace coldpage {
namespace {

constexpr int kMaxLeaseReadCount = 3;
constexpr Duration kReadTimeout = std::chrono::seconds(5);
constexpr Duration kWriteTimeout = std::chrono::milliseconds(1500);

std::string GetLeaseKey(const std::string& node_id) { return std::string(kLeasePrefix) + node_id; }

Result<ObservedLease> ObserveLease(Runtime& runtime, const std::string& node_id,
                                   const Result<StoreResponse>& response) {
  ObservedLease lease{.reply_time = runtime.GetTime()};
  if (response.status().code() == StatusCode::kNotFound) return lease;
  RETURN_IF_ERROR(response);
  lease.etag = response->etag;
  lease.body = response->body;
  Result<LeaseRecord> record = DecodeLeaseRecord(lease.body.view());
  if (record.status().code() == StatusCode::kUnsupported) return record.status();
  if (record.ok() && record->node_id == node_id) lease.record = *std::move(record);
  return lease;
}

}  // namespace

Result<std::vector<ListedObject>> ListNodeObjects(FetchScheduler& scheduler,
                                                  std::string_view prefix,
                                                  const FetchOptions& options) {
  std::vector<ListedObject> objects;
  RETURN_IF_ERROR(
      scheduler.ListAll({.key = std::string(prefix)}, options, [&](const StoreResponse& page) {
        objects.insert(objects.end(), page.objects.begin(), page.objects.end());
        return Status();
      }));
  return objects;
}

Result<std::vector<ListedObject>> ListLeases(FetchScheduler& scheduler, Priority priority) {
  std::vector<ListedObject> objects;
  RETURN_IF_ERROR(ListConfirmedPages(scheduler, {.key = std::string(kLeasePrefix)},
                                     {.context = {.priority = priority, .reason = "lease"}},
                                     nullptr, [&](const StoreResponse& page) {
                                       objects.insert(objects.end(), page.objects.begin(),
                                                      page.objects.end());
                                       return Status();
                                     }));
  return objects;
}

Result<ObservedLease> ReadLease(FetchScheduler& scheduler, const std::string& node_id) {
  for (int read_count = 1;; ++read_count) {
    const Result<StoreResponse> response = scheduler.Execute(
        {.key = GetLeaseKey(node_id)},
        {.context = {.priority = Priority::kControl, .reason = "lease"}, .timeout = kReadTimeout});
    ASSIGN_OR_RETURN(ObservedLease lease, ObserveLease(scheduler.GetRuntime(), node_id, response));
    if (lease.record || read_count == kMaxLeaseReadCount) return lease;
  }
}

void PollLease(FetchScheduler& scheduler, const ObservedLease& known, int copy_count,
               std::function<void(const ObservedLease&)> callback) {
  scheduler.Submit({.key = GetLeaseKey(known.record->node_id), .if_none_match = known.etag},
                   {.context = {.priority = Priority::kControl, .reason = "lease"},
                    .copy_count = copy_count,
                    .should_retry = false,
                    .timeout = kReadTimeout},
                   [&runtime = scheduler.GetRuntime(), known,
                    callback = std::move(callback)](const Result<StoreResponse>& response) {
                     const Result<ObservedLease> lease =
                         response.ok() && response->is_not_modified
                             ? known
                             : ObserveLease(runtime, known.record->node_id, response);
                     if (lease.ok()) callback(*lease);
                   });
}

Result<std::string> WriteLease(FetchScheduler& scheduler, const std::string& node_id,
                               const std::string& etag, Bytes body, bool is_store_slow) {
  ASSIGN_OR_RETURN(
      StoreResponse response,
      scheduler.Execute({.method = StoreMethod::kPut,
                         .key = GetLeaseKey(node_id),
                         .if_match = etag,
                         .if_none_match = etag.empty() ? "*" : "",
                         .body = std::move(body)},
                        {.context = {.priority = Priority::kControl, .reason = "lease"},
                         .should_retry = false,
                         .timeout = is_store_slow ? kReadTimeout : kWriteTimeout}));
  return std::move(response.etag);
}

}  // namespace coldpage
