#pragma once

// The protocol of libSQL's embedded replicas. A replica downloads the file at the start of a
// generation, and then the WAL frames of that and each later generation, by their numbers.
//
// Every node must give a frame the same number, and a replica needs one request for each generation
// that it has missed. So a generation is a fixed interval of time, and its frames are the changed
// pages of the commits that are dated in it. See journal/embedded-replicas.md.

#include <map>

#include "server/changes/history_request.h"

namespace coldpage {

// Remembers where commits start among the frames of a generation, so that a request need not count
// them from the first. Thread-safe.
class FramePositionCache {
 public:
  struct Key {
    auto operator<=>(const Key&) const = default;  // NOLINT(modernize-use-nullptr)

    uint64_t database_identity = 0;
    uint32_t generation = 0;
  };
  struct Position {
    uint64_t frame_count = 0;  // Those of the commits up to `version`.
    uint64_t version = 0;
  };

  // Returns the last known position with at most `max_frame_count` frames.
  std::optional<Position> FindPosition(const Key& key, uint64_t max_frame_count);
  void AddPosition(const Key& key, const Position& position);

 private:
  Mutex mutex_;
  std::map<std::pair<Key, uint64_t>, uint64_t> versions_ GUARDED_BY(mutex_);
};

// Answers GET /info, /export/GENERATION and /sync/GENERATION/FIRST_FRAME/END_FRAME. Calls
// `record_export` before any page.
Result<HttpResponse> HandleLibsqlReplication(HistoryRequest& request, std::string_view endpoint,
                                             FramePositionCache& positions,
                                             const Task& record_export);

}  // namespace coldpage
