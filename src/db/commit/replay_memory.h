#pragma once

#include "db/commit/engine_context.h"

namespace coldpage {

// The leaves, the replayed Content and its snapshot each hold the log.
inline constexpr uint64_t kReplayCopyCount = 3;

// Reserves history memory for the longest replay chain, whose size is unknown until it is read.
inline Result<MemoryPool::Grant> ReserveReplayMemory(EngineContext& engine) {
  // A chain ends with the first log that brings it to twice max_log_bytes.
  constexpr uint64_t kMaxFullLogCount = 3;
  return engine.history_memory.ReserveBytes(kReplayCopyCount * kMaxFullLogCount *
                                            engine.options.pack_limits.max_log_bytes);
}

// Keeps only the memory that the replayed `content` needs.
inline void ShrinkReplayMemory(MemoryPool::Grant& memory, const Content& content) {
  memory.ShrinkReservation(kReplayCopyCount *
                           (content.ByteSizeLong() + content.log_size() * sizeof(CommitRecord)));
}

}  // namespace coldpage
