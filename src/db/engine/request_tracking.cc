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
  WriterContext session;
  std::unique_ptr<WriteTransaction> transaction;
  if (!holds_writer_lock) {
    // Any owner can save the record, so even a draining node must not request a release for it.
    ASSIGN_OR_RETURN(transaction,
                     database->BeginWrite({.is_restartable = true}, session, lock_timeout));
  }
  const std::shared_ptr<CommitQueue> queue = database->GetOwnership().GetQueue();
  const PublishOutcome outcome = queue->Enqueue({.request = &request});
  transaction.reset();
  return queue->WaitForOutcome(outcome).status();
}

}  // namespace coldpage
