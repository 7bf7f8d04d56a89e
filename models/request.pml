/*
 * Request ids and idempotency keys (P1).
 *
 * A client sends one request twice with the same key, and each attempt gets its own id. The first
 * attempt has a first and a resent copy. Each copy arrives at either node at any time, and commits
 * up to twice, or fails. No reply is cached. commit.pml shows that a manifest write acts as one atomic
 * compare-and-swap, so it is one step here. Each MUTATE_* macro removes one rule.
 */
#if defined(MUTATE_NO_MIN_TIME) || defined(MUTATE_IGNORE_RECORD)
#define VARIANT_NO_KEY
#endif

#define NODE_COUNT 2
#define MAX_COMMIT_COUNT 2
#define get_mask(index) (1 << (index))

/* The masks are indexed by id, and ids are ordered by time. */
typedef Records {
  byte id_mask;
  byte committed_id_mask;
  byte min_id;
  bool has_key;
  bool has_failure  /* The empty record of the key and body. */
}

Records stored;
/* The commit queue of each node. The copy masks are indexed by copy. */
Records head[NODE_COUNT];
bool is_open[NODE_COUNT], is_base_current[NODE_COUNT], is_running[NODE_COUNT];
byte admitted_mask[NODE_COUNT], queued_mask[NODE_COUNT], queued_commit_mask[NODE_COUNT];
byte saved_mask;  /* Copies whose last change was saved. */

/* Specification variables, indexed by copy. Copies 0 and 1 have id 0, and copy 2 has id 1. */
byte applied_mask, forbidden_mask;
#ifdef VARIANT_NO_KEY
#define COPY_COUNT 2
#define HAS_KEY false
#else
#define COPY_COUNT 3
#define HAS_KEY true
#endif

inline copy_records(target, source) {
  target.id_mask = source.id_mask;
  target.committed_id_mask = source.committed_id_mask;
  target.min_id = source.min_id;
  target.has_key = source.has_key;
  target.has_failure = source.has_failure
}

proctype run_queue(byte node) {
  do
  :: d_step { !is_open[node] ->
       copy_records(head[node], stored);
       is_open[node] = true;
       is_base_current[node] = true }
  :: atomic { is_open[node] && is_base_current[node] ->
       if
       :: skip
       :: head[node].id_mask & 1 ->  /* The oldest record expires. */
          head[node].id_mask = head[node].id_mask & ~1;
          head[node].committed_id_mask = head[node].committed_id_mask & ~1;
#ifndef MUTATE_NO_MIN_TIME
          head[node].min_id = (head[node].min_id == 0 -> 1 : head[node].min_id)
#endif
       :: head[node].has_key ->  /* The key expires, after both attempts were sent. */
          head[node].has_key = false;
#ifndef MUTATE_KEY_EXPIRY_KEEPS_MIN_TIME
          head[node].min_id = 2
#endif
       :: head[node].has_failure ->  /* So does its failure. */
          head[node].has_failure = false;
#ifndef MUTATE_FAILURE_EXPIRY_KEEPS_MIN_TIME
          head[node].min_id = 2
#endif
       fi;
       copy_records(stored, head[node]);
       is_base_current[1 - node] = false;
       applied_mask = applied_mask | queued_commit_mask[node];
       assert((applied_mask & (applied_mask - 1)) == 0);          /* At most one copy commits. */
       assert((queued_commit_mask[node] & forbidden_mask) == 0);  /* Replies stay true. */
       saved_mask = saved_mask | queued_mask[node];
       queued_mask[node] = 0;
       queued_commit_mask[node] = 0 }
  :: d_step { is_open[node] && !is_base_current[node] ->  /* The write is fenced. */
       is_open[node] = false;
#ifndef MUTATE_ADMISSION_OUTLIVES_QUEUE
       admitted_mask[node] = 0;
#endif
       queued_mask[node] = 0;
       queued_commit_mask[node] = 0 }
  od
}

#ifdef MUTATE_LOOK_UP_PUBLISHED_ONLY
#define known stored
#else
#define known head[node]
#endif
#ifdef MUTATE_IGNORE_FAILURE
#define is_key_used known.has_key
#else
#define is_key_used (known.has_key || known.has_failure)
#endif
#if defined(MUTATE_IGNORE_RECORD)
#define is_duplicate false
#elif defined(MUTATE_IGNORE_KEY)
#define is_duplicate (!has_record && (known.id_mask & get_mask(id)))
#else
#define is_duplicate ((!has_record && (known.id_mask & get_mask(id))) || \
                      (commit_count == 0 && is_key_used))
#endif
#ifdef MUTATE_ADMIT_DUPLICATE
#define can_admit true
#else
#define can_admit (!is_duplicate)
#endif
#define is_admitted (admitted_mask[node] & get_mask(copy))
#define is_expired (!is_admitted && id < known.min_id)
#ifdef MUTATE_CONTINUE_IN_NEW_QUEUE
#define has_lost_queue false
#else
#define has_lost_queue (has_record && !is_admitted)
#endif

inline add_record() {
  head[node].id_mask = head[node].id_mask | get_mask(id);
  admitted_mask[node] = admitted_mask[node] | get_mask(copy);
  has_record = true
}

/* Queues a write. Continues only if it is saved; the outcome can also stay unknown. */
inline publish() {
  saved_mask = saved_mask & ~get_mask(copy);
  queued_mask[node] = queued_mask[node] | get_mask(copy);
  if
  :: goto finish
  :: skip
  fi;
  !(queued_mask[node] & get_mask(copy));
  if
  :: saved_mask & get_mask(copy)
  :: else -> goto finish
  fi
}

proctype run_copy(byte copy; byte id; bool is_resent) {
  byte node, commit_count;
  bool has_record;
  atomic {  /* The reply cache runs one copy at a time on a node. */
    if
    :: !is_running[0] -> node = 0
    :: !is_running[1] -> node = 1
    fi;
    is_running[node] = true;
    if
    :: is_open[node] && !is_expired && can_admit ->
       admitted_mask[node] = admitted_mask[node] | get_mask(copy)
    :: else -> skip
    fi };
  do
  /* A queue that is created while the copy runs admits it. */
  :: d_step { !has_record && !is_admitted && is_open[node] && !is_expired && can_admit ->
       admitted_mask[node] = admitted_mask[node] | get_mask(copy) }
  :: atomic { commit_count < MAX_COMMIT_COUNT && is_open[node] && !has_lost_queue &&
              !is_expired && !is_duplicate ->
       add_record();
       head[node].committed_id_mask = head[node].committed_id_mask | get_mask(id);
       head[node].has_key = HAS_KEY;
       queued_commit_mask[node] = queued_commit_mask[node] | get_mask(copy);
       commit_count++;
       publish() }
  /* The reply says that the first attempt saved nothing. */
  :: atomic { is_resent && commit_count == 0 && is_open[node] && !is_expired &&
              !known.has_key && !(known.committed_id_mask & 1) ->
#ifndef MUTATE_NO_EMPTY_RECORD
       add_record();
#endif
       publish();
       forbidden_mask = forbidden_mask | 3;
       break }
  /* The reply is a final error or a success without a change, so no attempt may commit. */
  :: atomic { HAS_KEY && commit_count == 0 && is_open[node] && !is_expired && !is_duplicate ->
       add_record();
#ifndef MUTATE_NO_FAILURE_RECORD
       head[node].has_failure = true;
#endif
#ifndef MUTATE_REPORT_UNSAVED_FAILURE
       publish();
#endif
       assert(applied_mask == 0);
       forbidden_mask = 7;
       break }
  /* The reply names the last commit of the key, or its failure. */
  :: atomic { commit_count == 0 && is_open[node] && (known.has_key || known.has_failure) ->
#ifndef MUTATE_REPORT_WITHOUT_TAKEOVER
       publish();
#endif
       forbidden_mask = 7;
       break }
  :: break
  od;
finish:
  atomic { is_running[node] = false; node = 0; commit_count = 0; has_record = false }
}

init {
  atomic {
    run run_queue(0);
    run run_queue(1);
    run run_copy(0, 0, false);
    run run_copy(1, 0, true);
#if COPY_COUNT == 3
    run run_copy(2, 1, false)
#endif
  }
}
