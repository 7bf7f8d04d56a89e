#include "db/manifest/manifest_tracker.h"

#include <utility>

#include "util/cancellable_wait.h"

namespace coldpage {
namespace {

// Further reads share the next request.
constexpr int kMaxInFlightRequestCount = 8;

}  // namespace

ManifestPointer ManifestTracker::GetLatest() const {
  const MutexLock lock(mutex_);
  return latest_;
}

void ManifestTracker::Install(const ManifestPointer& stored) {
  ManifestPointer replaced;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  if (!latest_ || (ContinuesOrigin(latest_->manifest, stored->manifest) &&
                   stored->manifest.version() > latest_->manifest.version())) {
    replaced = std::exchange(latest_, stored);
  }
}

void ManifestTracker::StartRead(FetchOptions options, ManifestCallback callback) {
  {
    const MutexLock lock(mutex_);
    if (in_flight_count_ == kMaxInFlightRequestCount) {
      next_request_.options = std::move(options);
      next_request_.callbacks.push_back(std::move(callback));
      return;
    }
    ++in_flight_count_;
  }
  SendRequest({std::move(options), {std::move(callback)}});
}

Result<ManifestPointer> ManifestTracker::Refresh(const FetchContext& context) {
  const Future<Result<ManifestPointer>> result(scheduler_.GetRuntime());
  StartRead({.context = context},
            [result](Result<ManifestPointer> stored) { result.SetValue(std::move(stored)); });
  RETURN_IF_ERROR(WaitUnlessCancelled(scheduler_.GetRuntime(), result));
  return result.WaitForValue();
}

void ManifestTracker::SendRequest(Request request) {
  const ManifestPointer known = GetLatest();
  FetchManifest(scheduler_, database_name_, known, std::move(request.options),
                [self = shared_from_this(), known, send_time = scheduler_.GetRuntime().GetTime(),
                 callbacks = std::move(request.callbacks)](const Result<ManifestPointer>& reply) {
                  const Result<ManifestPointer> result = self->InstallReply(known, reply);
                  MutexLock lock(self->mutex_);
                  if (result.ok() && send_time > self->validation_time_.load()) {
                    self->validation_time_ = send_time;
                  }
                  Request next = std::exchange(self->next_request_, {});
                  if (next.callbacks.empty()) --self->in_flight_count_;
                  lock.unlock();
                  if (!next.callbacks.empty()) self->SendRequest(std::move(next));
                  for (const ManifestCallback& callback : callbacks) callback(result);
                });
}

Result<ManifestPointer> ManifestTracker::InstallReply(const ManifestPointer& known,
                                                      const Result<ManifestPointer>& reply) {
  RETURN_IF_ERROR(reply);
  const Manifest& manifest = (*reply)->manifest;
  const bool has_new_origin = manifest.state() != Manifest::ABSENT &&
                              (!known || known->manifest.state() == Manifest::ABSENT ||
                               known->manifest.origin_id() != manifest.origin_id());
  if (known && !has_new_origin && manifest.version() <= known->manifest.version() &&
      manifest.commit_id() != known->manifest.commit_id()) {
    is_latest_lost_ = true;
    return MakeError(
        manifest.state() == Manifest::ABSENT ? StatusCode::kNoSuchDatabase : StatusCode::kCorrupt,
        "the manifest of database {:?} was removed or replaced outside Coldpage: the store "
        "returned version {} after version {}",
        database_name_, manifest.version(), known->manifest.version());
  }
  Install(*reply);
  ManifestPointer replaced;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  if (has_new_origin && !ContinuesOrigin(latest_->manifest, manifest)) {
    // Nothing orders two origins that have both appeared during one request.
    if (!known || known->manifest.origin_id() != latest_->manifest.origin_id()) {
      return MakeError(StatusCode::kUnavailable,
                       "database {:?} was lost and created again during the read", database_name_);
    }
    replaced = std::exchange(latest_, *reply);
  }
  is_latest_lost_ = false;
  return latest_;
}

}  // namespace coldpage
