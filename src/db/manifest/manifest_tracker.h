#pragma once

// The newest published manifest of one database that this process has seen.
//
// Invariants:
//  1. Its version never decreases, in whatever order replies arrive. The exception is a manifest
//     of another origin, which replaces only one that was known before its request was sent.
//  2. A validated read is answered by a request that was sent after the read began (P6).

#include <atomic>
#include <vector>

#include "db/manifest/manifest_store.h"

namespace coldpage {

// Thread-safe.
class ManifestTracker : public std::enable_shared_from_this<ManifestTracker> {
 public:
  ManifestTracker(FetchScheduler& scheduler, std::string database_name)
      : scheduler_(scheduler), database_name_(std::move(database_name)) {}

  // Null before the first read.
  ManifestPointer GetLatest() const;
  // Has no effect unless `stored` is a successor of the latest manifest.
  void Install(const ManifestPointer& stored);
  // Installs the `reply` to a request that was sent while `known` was the latest manifest.
  Result<ManifestPointer> InstallReply(const ManifestPointer& known,
                                       const Result<ManifestPointer>& reply);
  // Returns whether the last reply showed that the store has lost the latest manifest.
  bool IsLatestLost() const { return is_latest_lost_; }

  // The latest manifest includes every change that was saved before this time.
  TimePoint GetValidationTime() const { return validation_time_; }

  // Starts a validated read. `callback` must not block.
  void StartRead(FetchOptions options, ManifestCallback callback);
  // The blocking form of StartRead.
  Result<ManifestPointer> Refresh(const FetchContext& context = {});

 private:
  struct Request {
    FetchOptions options;
    std::vector<ManifestCallback> callbacks;
  };

  void SendRequest(Request request);

  FetchScheduler& scheduler_;
  const std::string database_name_;
  std::atomic<bool> is_latest_lost_ = false;
  std::atomic<TimePoint> validation_time_ = TimePoint::min();
  mutable Mutex mutex_;
  ManifestPointer latest_ GUARDED_BY(mutex_);
  int in_flight_count_ GUARDED_BY(mutex_) = 0;
  Request next_request_ GUARDED_BY(mutex_);  // Sent when a request in flight ends.
};

}  // namespace coldpage
