#pragma once

// The object `format`, which names the newest format that processes may write to the store, and
// the nodes' restore window if that is longer than the default. It also has the StoreFlags.
//
// Invariants:
//  1. The stored format never decreases, so a process that has read an older value, or none, writes
//     only what every member reads.
//  2. The object is created before a process of this build writes its first lease or manifest.
//  3. It then has at least kOldestWritableStoreFormat, unless it is damaged.

#include <atomic>

#include "db/base/engine_options.h"

namespace coldpage {

class LeaseRevoker;
class Manifest;

// A lease holder calls RefreshFormat this often.
inline constexpr Duration kStoreFormatPollInterval = std::chrono::seconds(5);

// Gives the backup `destination` the format of `source`, unless it has a newer one, and returns the
// result. Returns an error if a process there cannot read that format. Blocks.
Result<StoreFormat> CopyFormatObject(FetchScheduler& source, FetchScheduler& destination);

// Thread-safe.
class StoreFormatTracker {
 public:
  StoreFormatTracker(const EngineOptions& options, FetchScheduler& scheduler)
      : options_(options),
        scheduler_(scheduler),
        format_(options.store_format.value_or(kOldestWritableStoreFormat)) {}

  // Returns the format that this process may write. Takes no lock and makes no request.
  StoreFormat GetWritableFormat() const { return format_; }
  StoreFeatures GetFeatures() const { return GetStoreFeatures(format_); }

  // Gives `manifest` the nodes' restore window, unless it has a longer one.
  void ExtendRestoreWindow(Manifest& manifest) const;

  // Reads the object, or creates it: with kNewestStoreFormat if the store is unused. Returns an
  // error if this process must not write to the store. Blocks.
  Status PrepareForWrites();
  // Requires PrepareForWrites, and a store with working conditional writes. Raises an earlier
  // format to kOldestWritableStoreFormat. In that case, and on a node until the manifests fence
  // them, returns an error while a release before 0.3.0 holds a lease. Blocks.
  Status ExcludeOldReleases(LeaseRevoker& revoker);
  // Reads the object, if PrepareForWrites has found a format that can still increase. Blocks.
  Status RefreshFormat();
  // Reads the object for ExtendRestoreWindow. Blocks.
  Status RefreshRestoreWindow();
  // Likewise, at most once in kStoreFormatPollInterval, and only if this process adopts that
  // window. Keeps the known window after an error.
  void PollRestoreWindow();
  // Returns the store's format, and writes nothing. Blocks.
  Result<StoreFormat> ReadStoreFormat();
  // Stores `format`, unless the store has a later one. Requires that every lease holder reads it.
  // Also adds `flags`. Blocks.
  Status RaiseFormat(StoreFormat format, StoreFlags flags = 0);
  // Returns the store's flags, and writes nothing. Returns kCorrupt if the object is damaged.
  // Blocks.
  Result<StoreFlags> ReadStoreFlags();

 private:
  Result<StoreFormat> ReadOrCreateObject();
  Status AdoptFormat(StoreFormat format);

  const EngineOptions& options_;
  FetchScheduler& scheduler_;
  std::atomic<StoreFormat> format_;
  std::atomic<uint64_t> restore_window_ = 0;
  std::atomic<TimePoint> next_poll_time_ = TimePoint::min();
  std::atomic<StoreFormat> prepared_format_ = 0;  // As PrepareForWrites found it, or zero.
};

}  // namespace coldpage
