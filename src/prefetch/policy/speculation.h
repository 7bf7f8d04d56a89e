#pragma once

#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

// The whole trees and key ranges that are fetched for seeks with unknown keys.
struct Speculation {
  std::vector<ReachableRange> ranges;
  FetchSize size;
  // The rounds that the statements need after the one that fetches `ranges` and the exact pages.
  int further_round_count = 0;
};

// Chooses the ranges that cost less than the rounds that they save.
Speculation ChooseSpeculation(Prediction& prediction, FetchPolicy& policy);

}  // namespace coldpage
