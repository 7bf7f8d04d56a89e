#pragma once

// Checks after each write that the change feed has every saved change, or will recover it even if
// all processes crash now.

#include <map>

#include "db/base/feed_objects.h"
#include "tests/simulator/recorder.h"
#include "tests/support/memory_store.h"

namespace coldpage::simulator {

class FeedChecker {
 public:
  FeedChecker(const MemoryStore& bucket, Recorder& recorder)
      : bucket_(bucket), recorder_(recorder) {}

  // Called after the bucket has applied `request`.
  void CheckWrite(const StoreRequest& request);
  // Returns whether the log lacks the last change of a database.
  bool HasUnreportedChange() const;

 private:
  struct DatabaseState {
    uint64_t state_id = 0;
    uint64_t saved_version = 0;
    uint64_t reported_version = 0;
  };

  bool IsInRecord(const std::string& name, uint64_t version) const;

  const MemoryStore& bucket_;
  Recorder& recorder_;
  std::map<std::string, DatabaseState> databases_;
  std::map<std::string, std::pair<FeedRecordKey, FeedRecord>> records_;  // By object key.
};

}  // namespace coldpage::simulator
