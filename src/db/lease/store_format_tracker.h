#pragma once

// The object `format`, which names the newest format that processes may write to the store, and
// the nodes' restore window if that is longer than the default.
//
// Invariants:
//  1. The stored format never decreases, so a process that has read an older value, or none, writes
//     only what every member reads.
//  2. The object is created before a process of this build writes its first lease or manifest.

#include <atomic>

#include "db/base/engine_options.h"

namespace coldpage {

class Manifest;

// Gives the backup `destination` the format of `source`, unless it has a newer one. Returns an
// error if a process there cannot read that format. Blocks.
Status CopyFormatObject(FetchScheduler& source, FetchScheduler& destination);

// Thread-safe.
class StoreFormatTracker {
 public:
  StoreFormatTracker(const EngineOptions& options, FetchScheduler& scheduler)
      : options_(options),
        scheduler_(scheduler),
        format_(options.store_format.value_or(kPreviousStoreFormat)) {}

  // Returns the format that this process may write. Takes no lock and makes no request.
  StoreFormat GetWritableFormat() const { return format_; }
  StoreFeatures GetFeatures() const { return GetStoreFeatures(format_); }

  // Gives `manifest` the nodes' restore window, unless it has a longer one.
  void ExtendRestoreWindow(Manifest& manifest) const;

  // Reads the object, or creates it: with kNewestStoreFormat if the store is unused. Returns an
  // error if this process must not write to the store. Blocks.
  Status PrepareForWrites();
  // Returns the result of LeaseOptions::check_member_formats.
  Status CheckMemberFormats() const;
  // Reads the object, if PrepareForWrites has found a format that can still increase. Blocks.
  Status RefreshFormat();
  // Reads the object for ExtendRestoreWindow. Blocks.
  Status RefreshRestoreWindow();
  // Returns the store's format, and writes nothing. Blocks.
  Result<StoreFormat> ReadStoreFormat();
  // Stores kNewestStoreFormat. Requires that every live member reads it. Blocks.
  Status StoreNewestFormat();

 private:
  Result<StoreFormat> ReadOrCreateObject();
  Status AdoptFormat(StoreFormat format);

  const EngineOptions& options_;
  FetchScheduler& scheduler_;
  std::atomic<StoreFormat> format_;
  std::atomic<uint64_t> restore_window_ = 0;
  std::atomic<bool> is_prepared_ = false;
};

}  // namespace coldpage
