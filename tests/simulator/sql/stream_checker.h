#pragma once

#include <deque>
#include <span>

#include "tests/simulator/recorder.h"
#include "tests/simulator/sql/request.h"

namespace coldpage::simulator {

// Reports a violation unless SQLite could have given each stream's replies on saved states alone,
// and would then have saved exactly the stream's rows of `saved_rows`, which is the final table.
void CheckStreams(const std::deque<StreamRecord>& streams, std::span<const Row> saved_rows,
                  const Recorder& recorder);

}  // namespace coldpage::simulator
