#pragma once

// The page images of every state that a schedule's clients create. Page 1 holds the state's id, so
// a snapshot says which state all its pages must equal.

#include <deque>

#include "snapshot/snapshot.h"
#include "sqlite_file/page_changes.h"
#include "tests/simulator/random.h"
#include "tests/simulator/recorder.h"

namespace coldpage::simulator {

using StateId = uint32_t;

inline constexpr StateId kEmptyState = 0;
inline constexpr StateId kImportedState = 1;

class PageStates {
 public:
  explicit PageStates(Recorder& recorder);

  // Returns the SQLite file whose pages are kImportedState.
  static std::string CreateImportFile();

  // Returns a new state that changes, adds or removes some pages of `parent`.
  StateId CreateSuccessor(StateId parent, Random& random);
  std::unique_ptr<PageChanges> CreateChanges(StateId parent, StateId successor) const;

  // These block, and report a page that differs from its state as a violation of P2.
  // ReadStateId reads page 1 only.
  Result<StateId> ReadStateId(Snapshot& snapshot) const;
  Result<StateId> ReadAllPages(Snapshot& snapshot) const;

 private:
  void CheckPage(StateId state, PageNumber page_number, std::string_view image) const;

  Recorder& recorder_;
  std::deque<std::vector<Bytes>> states_;
};

}  // namespace coldpage::simulator
