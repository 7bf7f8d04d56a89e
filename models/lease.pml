/*
 * Lease reads, revocation, shutdown, release, eviction and wake (P6).
 *
 * One node, with two successive incarnations, and one contender share one database. Every request
 * of the node stays in flight forever, and may be evaluated at any time and any number of times.
 * Time is discrete, and any process may pause for any duration. The manifest's ETag is its version.
 * The node may release at any moment, which covers requests from peers and through the store.
 * Each MUTATE_* macro removes one rule.
 *
 * By default the node polls its lease, and LEASE_TICKS is the revocation delay. With
 * VARIANT_PREVIOUS_RELEASE it is the lease duration: only renewals bound the node's lease reads,
 * and the contender can also wait first and then write the lease as ended. That is how a lease of
 * release 0.1.0 ends (LeaseRevoker::RevokeUnlessRenewed).
 */
#if defined(MUTATE_COUNT_FROM_RESEND) || defined(MUTATE_REPEATED_LEASE_ETAG) || \
    defined(MUTATE_POLL_REPLACES_RENEWAL) || defined(MUTATE_IGNORE_DECLARED_DELAY)
#define VARIANT_PREVIOUS_RELEASE
#endif

#define LEASE_TICKS 3
#define DRIFT_TICKS 1           /* ticks that the node's clock may lose in total */
#define LEASE_WRITE_COUNT 3     /* run_store has one option for each lease and node write */
#define NODE_WRITE_COUNT 3
#define CONTENDER_WRITE_COUNT 1

#ifdef MUTATE_NO_DRIFT_MARGIN
#define VALID_TICKS LEASE_TICKS
#else
#define VALID_TICKS (LEASE_TICKS - DRIFT_TICKS)
#endif

/* Owner values; 1 and 2 are the node's incarnations. */
#define NO_OWNER 0
#define CONTENDER 3
#define ABSENT_ETAG 0
#define get_revoked_etag(revoked_incarnation) (10 + (revoked_incarnation))
#define get_ended_etag(ended_incarnation) (20 + (ended_incarnation))
#define is_live_etag(etag) ((etag) < 10)
#define is_ended_etag(etag) ((etag) >= 20)

#ifdef MUTATE_REPEATED_LEASE_ETAG
#define get_lease_etag(index) lease_request_incarnation[index]
#else
#define get_lease_etag(index) (index)
#endif

/* Store. */
byte lease_etag, lease_incarnation;
byte manifest_version, manifest_owner;

/* Requests of the node. */
byte lease_sent_count;
byte lease_if_match[LEASE_WRITE_COUNT + 1], lease_request_incarnation[LEASE_WRITE_COUNT + 1];
byte write_sent_count;
byte write_if_match[NODE_WRITE_COUNT + 1], write_owner[NODE_WRITE_COUNT + 1];

/* Lease state of the node. */
byte incarnation = 1, known_lease_etag;
bool is_registered;  /* A lease write of this incarnation has succeeded. */
bool is_stopped;     /* This incarnation is shutting down. */
bool is_renewal_pending, is_renewal_applied, is_poll_pending;
byte lease_ticks_left, renewal_ticks_left, lost_tick_count;

/* Database state of the node. */
bool is_loaded, is_release_pending, is_write_pending, is_write_applied, is_load_pending;
byte cached_version, cached_owner;

byte revocation_ticks_left;
byte acknowledged_version;  /* specification variable */

inline decrement_timer(timer) { timer = (timer > 0 -> timer - 1 : 0) }

inline acknowledge_commit(version) {
  acknowledged_version = (version > acknowledged_version -> version : acknowledged_version)
}

inline finish_write() {
  is_write_pending = false;
  is_write_applied = false;
  is_release_pending = false
}

inline evict_database() {
  is_loaded = false;
  cached_version = 0;
  cached_owner = NO_OWNER
}

/* The cached version never decreases. */
inline install_manifest(new_version, new_owner) {
  if
  :: !is_loaded || new_version > cached_version ->
     is_loaded = true;
     cached_version = new_version;
     cached_owner = new_owner
  :: else -> skip
  fi
}

inline apply_lease_write(index) {
  lease_etag = get_lease_etag(index);
  lease_incarnation = lease_request_incarnation[index];
  is_renewal_applied = is_renewal_applied || (is_renewal_pending && index == lease_sent_count)
}

inline apply_manifest_write(index) {
  manifest_version++;
  manifest_owner = write_owner[index];
  is_write_applied = is_write_applied || (is_write_pending && index == write_sent_count)
}

#define matches_lease(index) (index <= lease_sent_count && lease_if_match[index] == lease_etag)
#define matches_manifest(index) \
  (index <= write_sent_count && write_if_match[index] == manifest_version)

active proctype run_store() {
  do
  :: d_step { matches_lease(1) -> apply_lease_write(1) }
  :: d_step { matches_lease(2) -> apply_lease_write(2) }
  :: d_step { matches_lease(3) -> apply_lease_write(3) }
  :: d_step { matches_manifest(1) -> apply_manifest_write(1) }
  :: d_step { matches_manifest(2) -> apply_manifest_write(2) }
  :: d_step { matches_manifest(3) -> apply_manifest_write(3) }
#ifdef MUTATE_DELETE_REVOKED_LEASE
  :: d_step { is_ended_etag(lease_etag) -> lease_etag = ABSENT_ETAG; lease_incarnation = 0 }
#endif
  od
}

active proctype advance_clocks() {
  do
  :: d_step { decrement_timer(revocation_ticks_left);
              decrement_timer(lease_ticks_left);
              decrement_timer(renewal_ticks_left) }
  :: d_step { lost_tick_count < DRIFT_TICKS ->
              lost_tick_count++;
              decrement_timer(revocation_ticks_left) }
  od
}

#ifdef MUTATE_POLL_IGNORES_STATE
#define confirms_lease (lease_incarnation == incarnation)
#else
#define confirms_lease (lease_incarnation == incarnation && is_live_etag(lease_etag))
#endif

active proctype hold_lease() {
  do
  :: d_step { !is_renewal_pending && !is_poll_pending && lease_sent_count < LEASE_WRITE_COUNT ->
       lease_sent_count++;
       lease_if_match[lease_sent_count] = known_lease_etag;
       lease_request_incarnation[lease_sent_count] = incarnation;
       renewal_ticks_left = VALID_TICKS;
       is_renewal_pending = true }
#ifdef MUTATE_COUNT_FROM_RESEND
  /* The resend gets a 412, and a read shows that the first copy was applied. */
  :: d_step { is_renewal_applied && lease_etag == get_lease_etag(lease_sent_count) ->
       renewal_ticks_left = VALID_TICKS }
#endif
  :: d_step { is_renewal_applied ->
#ifdef MUTATE_COUNT_FROM_REPLY
       lease_ticks_left = VALID_TICKS;
#else
       lease_ticks_left = renewal_ticks_left;
#endif
       known_lease_etag = get_lease_etag(lease_sent_count);
       is_registered = true;
       renewal_ticks_left = 0;
       is_renewal_pending = false;
       is_renewal_applied = false }
#if !defined(VARIANT_PREVIOUS_RELEASE) || defined(MUTATE_POLL_REPLACES_RENEWAL)
  /* The store evaluates the read at its send. A later evaluation only shortens the lease. */
  :: d_step { is_registered && !is_renewal_pending && !is_poll_pending && confirms_lease ->
       renewal_ticks_left = VALID_TICKS;
       is_poll_pending = true }
  :: d_step { is_poll_pending ->
#ifdef MUTATE_POLL_FROM_REPLY
       lease_ticks_left = VALID_TICKS;
#else
       lease_ticks_left = renewal_ticks_left;
#endif
       renewal_ticks_left = 0;
       is_poll_pending = false }
#endif
#ifdef MUTATE_RENEW_REVOKED_LEASE
  :: d_step { !is_renewal_pending -> known_lease_etag = lease_etag }
#endif
  :: d_step { !is_live_etag(lease_etag) && known_lease_etag != lease_etag && incarnation == 1 ->
       is_poll_pending = false;
#ifndef MUTATE_REUSE_INCARNATION
       incarnation = 2;
#endif
       known_lease_etag = lease_etag;
       is_registered = false;
       is_stopped = false;
       lease_ticks_left = 0;
       renewal_ticks_left = 0;
       is_renewal_pending = false;
       is_renewal_applied = false }
  od
}

/* The write is conditional on a lease of this incarnation, and may apply at any later time. */
active proctype shut_down() {
  d_step { is_registered && incarnation == 1 -> is_stopped = true };
  d_step { lease_incarnation == 1 && is_live_etag(lease_etag) -> lease_etag = get_ended_etag(1) }
}

#ifdef MUTATE_READ_DURING_SHUTDOWN
#define is_lease_valid (lease_ticks_left > 0)
#else
#define is_lease_valid (lease_ticks_left > 0 && !is_stopped)
#endif

#ifdef MUTATE_EVICT_DURING_LOAD
#define can_evict (!is_write_pending)
#else
#define can_evict (!is_write_pending && !is_load_pending)
#endif

#ifdef MUTATE_OWN_BEFORE_LEASE
#define can_own true
#else
#define can_own is_registered
#endif

active proctype write_manifest() {
  do
  /* The contender is unleased, so the node may replace every owner at once. */
  :: atomic { is_loaded && can_own && !is_write_pending && write_sent_count < NODE_WRITE_COUNT ->
       write_sent_count++;
       write_if_match[write_sent_count] = cached_version;
       is_write_pending = true;
       if
       :: write_owner[write_sent_count] = incarnation  /* commit or takeover */
       :: cached_owner == incarnation ->               /* release */
          write_owner[write_sent_count] = NO_OWNER;
#ifndef MUTATE_READ_DURING_RELEASE
          is_release_pending = true
#endif
       fi }
  :: d_step { is_write_applied ->
       install_manifest(write_if_match[write_sent_count] + 1, write_owner[write_sent_count]);
       acknowledge_commit(write_if_match[write_sent_count] + 1);
       finish_write() }
  /* Refused, or unknown because the history is too short. */
  :: d_step { is_write_pending && write_if_match[write_sent_count] != manifest_version ->
       install_manifest(manifest_version, manifest_owner);
       finish_write() }
  :: d_step { is_loaded && can_evict -> evict_database() }
#ifdef MUTATE_EVICT_UNRESOLVED
  :: d_step { is_write_pending && !is_load_pending -> finish_write(); evict_database() }
#endif
  od
}

/* A wake or a validated read: the reply may be delayed. */
active proctype load_manifest() {
  byte version, owner;
  do
  :: d_step { is_load_pending = true;
              version = manifest_version;
              owner = manifest_owner };
     d_step {
#ifdef MUTATE_INSTALL_STALE_LOAD
       is_loaded = false;
#endif
       install_manifest(version, owner);
       is_load_pending = false; version = 0; owner = 0 }
  od
}

#ifdef MUTATE_IGNORE_INCARNATION
#define is_owner(leased_incarnation) (cached_owner == 1 || cached_owner == 2)
#else
#define is_owner(leased_incarnation) (cached_owner == leased_incarnation)
#endif

active proctype run_lease_read() {
  byte expected_version, leased_incarnation;
#ifdef MUTATE_CHECK_BEFORE_BEGIN
  d_step { is_lease_valid -> leased_incarnation = incarnation };
  expected_version = acknowledged_version;
#else
  /* The latest possible begin, at the lease check, gives the strongest assertion. */
  d_step { is_lease_valid ->
           expected_version = acknowledged_version;
           leased_incarnation = incarnation };
#endif
  d_step { is_loaded && !is_release_pending && is_owner(leased_incarnation) ->
           assert(cached_version >= expected_version);  /* P6 */
           expected_version = 0; leased_incarnation = 0 }
}

active proctype run_contender() {
  byte version, owner, observed_etag, observed_incarnation, write_count;
restart:
  atomic { write_count < CONTENDER_WRITE_COUNT ->
           version = 0; owner = 0; observed_etag = 0; observed_incarnation = 0 };
#ifdef MUTATE_READ_LEASE_FIRST
  d_step { observed_etag = lease_etag; observed_incarnation = lease_incarnation };
#endif
  d_step { version = manifest_version; owner = manifest_owner };
  if
  :: owner == NO_OWNER || owner == CONTENDER -> goto take_over
#ifdef MUTATE_TOMBSTONE_IGNORES_LEASE
  :: goto take_over
#endif
  :: else -> skip
  fi;
#ifdef MUTATE_WAIT_FROM_REQUEST
  revocation_ticks_left = LEASE_TICKS;
#endif
#ifndef MUTATE_READ_LEASE_FIRST
  d_step { observed_etag = lease_etag; observed_incarnation = lease_incarnation };
#endif
  if
  :: is_ended_etag(observed_etag) ||
     (is_live_etag(observed_etag) && observed_incarnation != owner) -> goto take_over
#ifdef MUTATE_REVOKED_IS_ENDED
  :: !is_live_etag(observed_etag) -> goto take_over
#endif
  :: else -> skip
  fi;
  atomic {
    if
    :: !is_live_etag(observed_etag) -> skip
#if defined(VARIANT_PREVIOUS_RELEASE) || defined(MUTATE_WAIT_BEFORE_REVOCATION)
    :: skip
#endif
    :: is_live_etag(observed_etag) && lease_etag == observed_etag ->
#ifdef MUTATE_END_BEFORE_WAIT
       lease_etag = get_ended_etag(observed_incarnation);
#else
       lease_etag = get_revoked_etag(observed_incarnation);
#endif
       if
       :: observed_etag = lease_etag
       :: goto restart  /* The contender fails, and another one finds its write. */
       fi
    :: is_live_etag(observed_etag) && lease_etag != observed_etag -> goto restart
    fi;
#if defined(MUTATE_IGNORE_DECLARED_DELAY)
    revocation_ticks_left = (is_live_etag(observed_etag) -> LEASE_TICKS : 1)
#elif !defined(MUTATE_WAIT_FROM_REQUEST)
    revocation_ticks_left = LEASE_TICKS
#endif
  };
  atomic { revocation_ticks_left == 0 ->
    if
    :: lease_etag == observed_etag -> lease_etag = get_ended_etag(observed_incarnation)
    :: !is_live_etag(observed_etag) -> skip  /* The takeover does not wait for that write. */
    :: else -> goto restart
    fi };
take_over:
  atomic {
    if
    :: manifest_version == version ->
       manifest_version++;
       manifest_owner = CONTENDER;
       acknowledge_commit(manifest_version);
       write_count++
    :: else -> skip
    fi;
    goto restart }
}
