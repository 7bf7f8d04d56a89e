/*
 * The fleet's change feed, as in src/db/base/change_recorder.cc and src/db/commit/feed_collector.cc.
 *
 * One writer changes one database, and can stop for good or pause at any step. Its manifest writes
 * and its records can apply at any later time. The collector acts on outdated listings, at any time, so
 * no rule depends on a clock. After each step, the last saved change must be in the log or in a
 * record, or its name open in a record that no later one replaces. Each MUTATE_* macro removes one
 * rule.
 */
#define RECORD_COUNT 3
#define WRITE_COUNT 2

/* The manifest. Its ETag changes with each write. */
byte etag, write_time, saved_version;
byte logged_version;

/* Records are complete, and indexed by their sequence. A deadline of zero means no open name. */
byte record_deadline[RECORD_COUNT], record_version[RECORD_COUNT];
bool is_sent[RECORD_COUNT], is_stored[RECORD_COUNT];

/* The manifest write in flight. */
bool is_write_sent, is_write_saved;
byte write_etag, sent_time;

#define max(left, right) (left > right -> left : right)
#define is_newest(index) \
  (is_stored[index] && (index > 0 || !is_stored[1]) && (index > 1 || !is_stored[2]))
#define covers(index) \
  (is_stored[index] && record_version[index] >= saved_version || \
   is_newest(index) && record_deadline[index] > 0)
#define check_coverage assert(logged_version >= saved_version || covers(0) || covers(1) || covers(2))

#if defined(MUTATE_WRITE_UNOPENED)
#define may_write (write_time < deadline)
#elif defined(MUTATE_IGNORE_DEADLINE)
#define may_write is_open
#else
#define may_write (is_open && write_time < deadline)
#endif

active proctype Store() {
  do
  :: d_step { is_sent[0] -> is_sent[0] = false; is_stored[0] = true; check_coverage }
  :: d_step { is_sent[1] -> is_sent[1] = false; is_stored[1] = true; check_coverage }
  :: d_step { is_sent[2] -> is_sent[2] = false; is_stored[2] = true; check_coverage }
  :: d_step {
       is_write_sent -> is_write_sent = false;
       is_write_saved = write_etag == etag;
       if
       :: is_write_saved -> etag++; write_time = sent_time; saved_version++
       :: else
       fi;
       check_coverage
     }
  od
}

active proctype Writer() {
  byte sequence, write_count, queued_version;
  byte deadline;  /* Of the last record that is known to be stored. */
  bool is_open, is_writing, is_storing;
  do
  :: atomic {  /* Starts a record. */
       !is_storing && sequence < RECORD_COUNT ->
       if
       :: record_deadline[sequence] = max(deadline, write_time + 1)
       :: record_deadline[sequence] = max(deadline, write_time + 2)
#ifdef MUTATE_LOWER_DEADLINE
       :: record_deadline[sequence] = 1
#endif
#ifdef MUTATE_CLOSE_UNRESOLVED
       :: is_open = false
#else
       :: !is_writing -> is_open = false
#endif
       fi;
       record_version[sequence] = queued_version;
       queued_version = 0;
       is_sent[sequence] = true;
       is_storing = true
     }
  :: d_step {  /* Its reply. */
       is_storing && !is_sent[sequence] ->
       deadline = max(deadline, record_deadline[sequence]);
       is_open = record_deadline[sequence] > 0;
       is_storing = false;
       sequence++
     }
  :: d_step {  /* Its timeout. */
       is_storing ->
#ifndef MUTATE_DROP_UNCONFIRMED
       queued_version = max(queued_version, record_version[sequence]);
#endif
       is_storing = false;
       sequence++
     }
  :: atomic {  /* Sends a change of the present manifest. */
       !is_writing && write_count < WRITE_COUNT && may_write ->
       if
       :: sent_time = write_time
       :: write_time + 1 < deadline -> sent_time = write_time + 1
       fi;
       write_etag = etag;
       is_write_sent = true;
       is_writing = true;
       write_count++
     }
  :: d_step {  /* Its outcome. */
       is_writing && !is_write_sent ->
       if
       :: is_write_saved -> queued_version = saved_version
       :: else
       fi;
       is_writing = false
     }
  od
}

/* An append is one step, since the head is written conditionally. */
active proctype Collector() {
  byte index, read_etag, read_version;
  bool is_replaced, is_settled;
  do
  :: atomic {
       if
       :: is_stored[0] -> index = 0
       :: is_stored[1] -> index = 1
       :: is_stored[2] -> index = 2
       fi;
       is_replaced = !is_newest(index)
     }
#ifndef MUTATE_DELETE_UNCOLLECTED
     logged_version = max(logged_version, record_version[index]);
#endif
     if
     :: is_replaced || record_deadline[index] == 0
     :: else ->
        do
        :: d_step {
             read_etag = etag;
             read_version = saved_version;
             is_settled = write_time >= record_deadline[index]
           }
#ifdef MUTATE_NO_BARRIER
           break
#else
           if
           :: is_settled -> break
           :: atomic {
#ifdef MUTATE_UNCONDITIONAL_BARRIER
                !is_settled ->
#else
                !is_settled && read_etag == etag ->
#endif
                etag++; write_time = max(write_time, record_deadline[index])
              }
              break
           :: !is_settled && read_etag != etag
           fi
#endif
        od;
        logged_version = max(logged_version, read_version)
     fi;
     d_step {
       is_stored[index] = false;
       check_coverage;
       index = 0; read_etag = 0; read_version = 0; is_replaced = false; is_settled = false
     }
  od
}
