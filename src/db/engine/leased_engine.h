#pragma once

#include "db/engine/engine.h"
#include "util/mutex.h"

namespace coldpage {

// A second engine beside an unleased one. It holds a command's lease, and is created by its first
// use. Thread-safe.
//
// A node takes a database back from an unleased writer at once, so a long transaction on an active
// database would be fenced on every attempt. It waits for the open transaction of a lease holder.
class LeasedEngine {
 public:
  // `options` are those of `unleased_engine`.
  LeasedEngine(Engine& unleased_engine, EngineOptions options)
      : unleased_engine_(unleased_engine), options_(std::move(options)) {}

  Result<Engine*> GetEngine();

 private:
  Engine& unleased_engine_;
  Mutex mutex_;
  EngineOptions options_ GUARDED_BY(mutex_);
  std::unique_ptr<Engine> engine_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
