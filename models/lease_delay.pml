/*
 * The longer revocation delay that a node declares while the store is slow (P6).
 *
 * lease.pml shows that P6 holds if no lease read is valid once a contender regards the incarnation
 * as ended. This model checks that premise for a delay that changes. The contender follows the rules
 * of releases 0.2.0 and later: it waits for the delay in the record that it has revoked, or for
 * constant times if every reply with the record is damaged.
 *
 * Every write of the node stays in flight forever, and its reply may be lost. Time is discrete, and
 * any process may pause for any duration. Each MUTATE_* macro removes one rule.
 */
#define SHORT_TICKS 2
#define LONG_TICKS 4
#define DAMAGED_WATCH_TICKS 3  /* A damaged lease must keep its ETag for this long. */
#define DAMAGED_DELAY_TICKS 2  /* The wait after it has been overwritten. */
#define DRIFT_TICKS 1          /* Ticks that the node's clock may lose in total. */
#define WRITE_COUNT 4
#define REQUEST_COUNT 1

#ifdef MUTATE_UNBOUNDED_EXTENSION
#define EXTENSION_TICKS 12
#else
#define EXTENSION_TICKS (DAMAGED_WATCH_TICKS + DAMAGED_DELAY_TICKS - DRIFT_TICKS)
#endif

/* Store. The ETag of a write of the node is its index. */
#define REQUEST_ETAG 10
#define REVOKED_ETAG 20
byte lease_etag, lease_delay = SHORT_TICKS, request_count;
#define is_live (lease_etag != REVOKED_ETAG)

/* Node. */
byte sent_count, if_match[WRITE_COUNT + 1], declared_delay[WRITE_COUNT + 1], known_etag;
bool is_write_pending, is_write_applied, is_poll_pending;
/* Ticks since a send, which stop at MAX_AGE. */
#define MAX_AGE EXTENSION_TICKS
byte write_age = MAX_AGE, poll_age = MAX_AGE, confirmation_age = MAX_AGE, extension_age = MAX_AGE;
byte lost_tick_count;

/* Contender. */
byte wait_ticks_left;

#define is_lease_valid (confirmation_age < SHORT_TICKS - DRIFT_TICKS || \
  (confirmation_age < LONG_TICKS - DRIFT_TICKS && extension_age < EXTENSION_TICKS))

inline increment_age(age) { age = (age < MAX_AGE -> age + 1 : age) }
inline decrement_timer(timer) { timer = (timer > 0 -> timer - 1 : 0) }
inline confirm_lease(age) { confirmation_age = (age < confirmation_age -> age : confirmation_age) }

inline apply_write(index) {
  lease_etag = index;
  lease_delay = declared_delay[index];
  is_write_applied = is_write_pending && index == sent_count
}

inline finish_write() {
  write_age = MAX_AGE;
  is_write_pending = false;
  is_write_applied = false
}

#define matches_lease(index) (index <= sent_count && if_match[index] == lease_etag)

active proctype run_store() {
  do
  :: d_step { matches_lease(1) -> apply_write(1) }
  :: d_step { matches_lease(2) -> apply_write(2) }
  :: d_step { matches_lease(3) -> apply_write(3) }
  :: d_step { matches_lease(4) -> apply_write(4) }
  /* Another process appends a release request, and copies the other fields. */
  :: d_step { is_live && request_count < REQUEST_COUNT ->
       request_count++;
#ifdef MUTATE_REQUEST_RESETS_DELAY
       lease_delay = SHORT_TICKS;
#endif
       lease_etag = REQUEST_ETAG + request_count }
  od
}

active proctype advance_clocks() {
  do
  :: d_step { decrement_timer(wait_ticks_left);
              increment_age(write_age);
              increment_age(poll_age);
              increment_age(confirmation_age);
              increment_age(extension_age) }
  :: d_step { lost_tick_count < DRIFT_TICKS -> lost_tick_count++; decrement_timer(wait_ticks_left) }
  od
}

active proctype hold_lease() {
  do
  :: atomic { !is_write_pending && sent_count < WRITE_COUNT ->
       sent_count++;
       if_match[sent_count] = known_etag;
       write_age = 0;
       is_write_pending = true;
       if
       :: declared_delay[sent_count] = LONG_TICKS;
#ifdef MUTATE_EXTEND_BEFORE_REPLY
          extension_age = 0
#endif
       :: declared_delay[sent_count] = SHORT_TICKS;
#ifndef MUTATE_SHORTEN_AFTER_REPLY
          extension_age = MAX_AGE
#endif
       fi }
  :: d_step { is_write_applied ->
       confirm_lease(write_age);
#ifdef MUTATE_EXTENSION_FROM_REPLY
       write_age = 0;
#endif
       extension_age = (declared_delay[sent_count] == LONG_TICKS -> write_age : MAX_AGE);
       known_etag = sent_count;
       finish_write() }
  /* A read finds a release request. The pending write was refused, or its reply was lost. */
  :: d_step { is_live && lease_etag > REQUEST_ETAG && known_etag != lease_etag ->
       known_etag = lease_etag;
       finish_write() }
  /* The store evaluates the read at its send. A later evaluation only shortens the lease. */
  :: d_step { !is_poll_pending && is_live -> poll_age = 0; is_poll_pending = true }
  :: d_step { is_poll_pending -> confirm_lease(poll_age); poll_age = MAX_AGE; is_poll_pending = false }
  od
}

active proctype run_contender() {
  byte observed_etag, observed_delay;
  do
  :: d_step { observed_etag = lease_etag; observed_delay = lease_delay };
     atomic {
       if
#ifdef MUTATE_WAIT_FOR_OUTDATED_DELAY
       :: true ->
#else
       :: lease_etag == observed_etag ->
#endif
          lease_etag = REVOKED_ETAG;
#ifdef MUTATE_WAIT_FOR_CONSTANT_DELAY
          observed_delay = SHORT_TICKS;
#endif
          wait_ticks_left = observed_delay;
          break
       :: else -> observed_etag = 0; observed_delay = 0
       fi }
  /* The replies are damaged, while the node's polls may still succeed. */
  :: d_step { observed_etag = lease_etag; wait_ticks_left = DAMAGED_WATCH_TICKS };
     atomic { wait_ticks_left == 0 ->
       if
       :: lease_etag == observed_etag ->
          lease_etag = REVOKED_ETAG;
          wait_ticks_left = DAMAGED_DELAY_TICKS;
          break
       :: else -> observed_etag = 0
       fi }
  od;
  wait_ticks_left == 0;
  assert(!is_lease_valid)  /* P6 */
}
