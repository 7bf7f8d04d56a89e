#include "db/engine/request_tracking.h"

#include "db/engine/exclusive_write.h"

namespace coldpage {

Status AdmitRequest(Engine& engine, const std::string& database_name, TrackedRequest& request) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  if (database->GetOwnership().AdmitRequest(request)) return {};
  if (const ManifestPointer latest = database->GetReader().GetTracker().GetLatest()) {
    request.lookup =
        RequestRecords(latest->manifest).LookUpRequest(request.identity, /*is_admitted=*/false);
  }
  return {};
}

Status FenceRequest(Engine& engine, const std::string& database_name, TrackedRequest& request,
                    bool holds_writer_lock, Duration lock_timeout) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  Ownership& ownership = database->GetOwnership();
  WriterContext session;
  std::unique_ptr<WriteTransaction> transaction;
  // A record changes no page, so it need not wait for the end of another transaction.
  std::shared_ptr<WriterLock> shared_lock = ownership.ShareWriterLock();
  if (!holds_writer_lock && !shared_lock) {
    // Any owner can save the record, so even a draining node must not request a release for it.
    auto result = database->BeginWrite({.is_restartable = true}, session, lock_timeout);
    if (result.status().code() == StatusCode::kBusy) shared_lock = ownership.ShareWriterLock();
    if (!shared_lock) {
      ASSIGN_OR_RETURN(transaction, std::move(result));
    }
  }
  const std::shared_ptr<CommitQueue> queue = ownership.GetQueue();
  const PublishOutcome outcome = queue->Enqueue({.request = &request});
  shared_lock.reset();
  transaction.reset();
  return queue->WaitForOutcome(outcome).status();
}

}  // namespace coldpage
