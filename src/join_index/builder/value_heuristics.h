#pragma once

// Every guess that the choice of sections makes. Each depends on values only, never on a name, and
// applies where the schema, a lookup and the observed plans prove nothing. A wrong guess costs
// stored bytes or a round. See src/join_index/README.md.

#include "join_index/builder/tree_sample.h"

namespace coldpage {

// The range of an integer key. The bounds are doubles so that their difference cannot overflow.
struct IntegerKeyRange {
  double min_key = 0;
  double max_key = 0;
};

// Any small number is found in a key of consecutive integers, so a lookup proves nothing. Returns
// kJoin, kPossibleJoin or kNone, from how the largest value of a column compares with `range`.
JoinRole GuessIntegerRole(const ColumnProfile& profile, bool is_indexed,
                          const IntegerKeyRange& range);

// Returns whether a column's values look like generated identifiers, such as UUIDs and hashes.
bool ResemblesIdentifiers(const ColumnProfile& profile);

// Queries sort and filter by timestamps, and seldom join on them.
bool ResemblesTimestamp(const Value& value);

}  // namespace coldpage
