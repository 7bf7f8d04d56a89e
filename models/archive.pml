/*
 * The archive (P4 for past versions).
 *
 * Leaves are numbered in the order of their versions. A rewrite starts from one manifest and is
 * published on a later one, and so is the expiry that a cleaner computes. cleanup.pml shows that an
 * object is safe while every manifest references it. This model checks that no manifest refers to a
 * leaf that an earlier one has dropped, and that no leaf outlives its base. Each MUTATE_* macro
 * removes one rule.
 */
#define LEAF_COUNT 6

/* The manifest. Leaves below first_listed are in no entry; those from it up to index_end, if that is
 * larger, are in one index node. */
byte leaf_count, start_leaf, first_listed, index_end, chain_base;
byte leaf_base[LEAF_COUNT];

byte expired_count;  /* Leaves whose restore window has ended. */
byte dropped_count;  /* Leaves that some manifest has not referenced. They can be deleted. */

#ifdef MUTATE_NO_START_VERSION
#define first_referenced first_listed
#else
#define first_referenced (start_leaf > first_listed -> start_leaf : first_listed)
#endif

byte index;

inline check_manifest() {
  assert(first_referenced >= dropped_count);
  dropped_count = first_referenced;
  assert(dropped_count <= expired_count);
  for (index : dropped_count .. leaf_count - 1) {
    assert(leaf_base[index] >= dropped_count)
  }
  index = 0
}

active proctype pass_time() {
  do
  :: d_step { expired_count < leaf_count -> expired_count++ }
  od
}

active proctype rewrite() {
  byte source_first, source_end;
  do
  :: d_step { leaf_count < LEAF_COUNT -> source_first = first_listed; source_end = leaf_count };
     atomic {
       if
       :: source_end > first_listed -> first_listed = source_first; index_end = source_end
       :: skip
       fi;
       if
#ifdef MUTATE_CONTINUE_DROPPED_CHAIN
       :: skip
#else
       :: chain_base >= start_leaf
#endif
       :: chain_base = leaf_count
       fi;
       leaf_base[leaf_count] = chain_base;
       leaf_count++;
       check_manifest() }
  od
}

active [2] proctype expire_leaves() {
  byte listed_end, new_start;
  do
  :: d_step { listed_end = leaf_count;
#ifdef MUTATE_DROP_NEEDED_BASE
              new_start = expired_count
#else
              new_start = (expired_count == leaf_count -> leaf_count : leaf_base[expired_count])
#endif
     };
     atomic {
#ifndef MUTATE_IGNORE_LATER_LEAF
       new_start = (new_start == listed_end && leaf_count != listed_end -> start_leaf : new_start);
#endif
#ifndef MUTATE_LOWER_START_VERSION
       new_start = (new_start > start_leaf -> new_start : start_leaf);
#endif
       start_leaf = new_start;
       if
       :: start_leaf >= index_end && start_leaf > first_listed -> first_listed = start_leaf
       :: else -> skip
       fi;
       check_manifest() }
  od
}
