#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "fleet/fleet_state.h"
#include "prefetch/bytecode/bound_statement.h"
#include "snapshot/snapshot.h"

namespace coldpage {

enum class PrefetchMode {
  kPlan,  // The bytecode interpreter, with its fallbacks.
  kOff,   // One request for each missed frame: the baseline.
};

struct PrefetchOptions {
  PrefetchMode mode = PrefetchMode::kPlan;
  bool uses_join_index = true;
};

// Predicts the pages that statements will read, and requests them. Everything here is a hint, so no
// function reports an error. One for each connection. Not thread-safe.
class Prefetcher {
 public:
  // Cheap: nothing is prepared until the first prefetch.
  static std::unique_ptr<Prefetcher> Create(FetchScheduler& scheduler, FleetState& fleet_state,
                                            const PrefetchOptions& options);
  virtual ~Prefetcher() = default;

  // Plans `statements` together, writes and their index updates included, and starts one round for
  // their pages. May wait for join index sections, but does not wait for that round.
  virtual void PrefetchStatements(const std::shared_ptr<Snapshot>& snapshot,
                                  std::span<const BoundStatement> statements,
                                  const FetchContext& context) = 0;
  // As PrefetchStatements, but waits for that round and for a few dependent ones.
  virtual void LoadStatementPages(const std::shared_ptr<Snapshot>& snapshot,
                                  std::span<const BoundStatement> statements,
                                  const FetchContext& context) = 0;
  // Called before SQLite blocks on `page_number`, which is not resident. `statements` are the
  // running statement and those that follow it, or empty if they are not known. Starts the next
  // round or read-ahead. Returns at once if the page is in flight and no further round is due.
  virtual void HandleMiss(const std::shared_ptr<Snapshot>& snapshot, PageNumber page_number,
                          std::span<const BoundStatement> statements,
                          const FetchContext& context) = 0;
  // Called for each page that SQLite reads, to keep the read-ahead of a scan in front of it. Takes
  // nanoseconds when no scan is running. Returns whether DecodeStatementPages is due.
  virtual bool HandleRead(const std::shared_ptr<Snapshot>& snapshot, PageNumber page_number,
                          const FetchContext& context) = 0;
  // Has idle CPUs decompress the hydrated pages that `statements` will read. Sends no request for
  // them.
  virtual void DecodeStatementPages(const std::shared_ptr<Snapshot>& snapshot,
                                    std::span<const BoundStatement> statements,
                                    const FetchContext& context) = 0;
  // Forgets the state of earlier statements, and drops references to their snapshots.
  virtual void Reset() = 0;
};

}  // namespace coldpage
