#include "server/monitoring/fetch_rounds.h"

#include <algorithm>

namespace coldpage {

std::vector<FetchEvent> SummarizeRounds(const QueryTrace& trace, TimePoint end_time,
                                        size_t max_round_count) {
  std::vector<FetchEvent> rounds;
  // The round numbers of successive events do not decrease.
  for (FetchEvent& event : trace.GetEvents()) {
    event.end_time = std::min(event.end_time, end_time);
    if (rounds.empty() || rounds.back().round != event.round) {
      if (rounds.size() == max_round_count) break;
      rounds.push_back(std::move(event));
      continue;
    }
    rounds.back().request_count += event.request_count;
    rounds.back().byte_count += event.byte_count;
    rounds.back().end_time = std::max(rounds.back().end_time, event.end_time);
  }
  return rounds;
}

}  // namespace coldpage
