/*
 * The keys of one database name (P1 for encrypted databases, and their backups).
 *
 * Each destruction ends a tenant of the name. Tenant N has key N, so the source's ring is the range
 * from `first_key` to `last_key`. The four parts are independent, and a VARIANT_* macro selects one
 * after the first. Any process can pause between two steps, and any reply can be late. Each MUTATE_*
 * macro removes one rule.
 */
#if defined(MUTATE_OMIT_MARKS) || defined(MUTATE_NO_MERGE_AFTER_MANIFEST)
#define VARIANT_BACKUP
#endif
#if defined(MUTATE_NO_BRANCH_COPY) || defined(MUTATE_NO_BRANCH_CHECK)
#define VARIANT_RECOVERY
#endif

#if defined(MUTATE_TARGET_NEWEST_KEY) || defined(MUTATE_NO_RESTART)
#define VARIANT_OVERLAP
#endif

#ifdef VARIANT_BACKUP
#define MAX_KEY 2  /* With 3, it has 61 million states. */
#else
#define MAX_KEY 3
#endif
#define BIT(key) (1 << (key))

/* The source. Keys up to `marked_key` are marked or removed. */
byte first_key = 1, last_key = 1, marked_key;
byte manifest_key = 1, manifest_version = 1;
bool is_live = true;

#if !defined(VARIANT_RECOVERY) && !defined(VARIANT_OVERLAP)
inline write_tombstone() { is_live = false; manifest_key = last_key; manifest_version++ }

active proctype destroy_keys() {
  do
  :: d_step { last_key < MAX_KEY -> marked_key = last_key };
     d_step { write_tombstone() };
     last_key++;
     d_step { write_tombstone() };
     first_key = last_key
  od
}

active proctype create_database() {
  do
  :: d_step {
#ifdef MUTATE_CREATE_WITH_MARKED_KEY
       !is_live && manifest_version < 8 ->
#else
       !is_live && marked_key < first_key ->
#endif
       assert(first_key == last_key && marked_key < last_key);
       is_live = true; manifest_key = last_key; manifest_version++ }
  od
}
#endif

#if !defined(VARIANT_BACKUP) && !defined(VARIANT_RECOVERY) && !defined(VARIANT_OVERLAP)
/* A node. `cached_key` is the current key of its cached ring, or 0. */
byte cached_key, known_version, known_key;
bool has_slot_changed;  /* Since the request of the refresh. */

inline load_ring() { cached_key = last_key; has_slot_changed = true }

active proctype refresh_ring() {
  byte reply_key, reply_marked_key;
  do
  :: d_step { cached_key != 0 -> has_slot_changed = false };
     d_step { reply_key = last_key; reply_marked_key = marked_key };
     d_step {
       if
#ifdef MUTATE_INSERT_LATE_REPLY
       :: cached_key == 0 -> cached_key = reply_key
#endif
#ifdef MUTATE_REFRESH_PAST_DESTRUCTION
       :: cached_key != 0 && !has_slot_changed -> assert(reply_key == cached_key)
#else
       :: cached_key > reply_marked_key && !has_slot_changed -> assert(reply_key == cached_key)
#endif
       :: else -> skip
       fi;
       reply_key = 0; reply_marked_key = 0 }
  od
}

active proctype serve_database() {
  do
  :: d_step { cached_key = 0; has_slot_changed = true }  /* An erasure or an eviction. */
  :: d_step { cached_key == 0 -> load_ring() }
  :: d_step { is_live && cached_key != 0 ->
              if :: cached_key < manifest_key -> load_ring() :: else -> skip fi;
              known_version = manifest_version; known_key = manifest_key }
  :: d_step { cached_key != 0 && known_version == manifest_version && manifest_version < 10 ->
              assert(cached_key >= first_key && cached_key >= known_key);
              manifest_key = cached_key; manifest_version++; known_version++ }
  od
}
#endif

#ifdef VARIANT_BACKUP
/* The backup's ring, as sets, and its copy. One write replaces the whole copy, which is conditional
 * only in a rewrite, as for the objects under a manifest. */
byte copy_keys, copy_marks, copy_current_key;
byte object_key, object_tenant;

inline merge_ring() {
  for (key : source_first_key .. source_last_key) {
    if
    :: ((copy_keys | copy_marks) & BIT(key)) == 0 ->
       copy_keys = copy_keys | BIT(key); copy_current_key = key
    :: else -> skip
    fi
  }
  key = 0;
#ifndef MUTATE_OMIT_MARKS
  if
  :: source_marked_key < source_last_key ->
     copy_marks = copy_marks | (BIT(source_marked_key + 1) - 2)
  :: else -> skip
  fi;
#endif
  writer_key = copy_current_key
}

inline read_source_ring() {
  source_first_key = first_key; source_last_key = last_key; source_marked_key = marked_key
}

active [3] proctype run_backup() {
  byte source_first_key, source_last_key, source_marked_key, key;
  byte writer_key, rewrite_key, removed_keys, tenant;
  d_step { read_source_ring() };
  d_step { merge_ring(); rewrite_key = writer_key;
           removed_keys = copy_keys & (copy_marks | (BIT(source_first_key) - 2)) &
                          ~(BIT(source_last_key + 1) - BIT(source_first_key)) };
  d_step { tenant = (is_live -> manifest_key : 0);
           if :: manifest_key > source_last_key -> read_source_ring() :: else -> skip fi };
#ifndef MUTATE_NO_MERGE_AFTER_MANIFEST
  d_step { merge_ring() };
#endif
  if
  :: d_step { tenant != 0 -> object_key = writer_key; object_tenant = tenant }
  :: skip  /* The copy is current, or the run refuses to replace it. */
  fi;
  d_step { if
           :: object_key != rewrite_key && (copy_keys & BIT(object_key)) != 0 &&
              (object_key < rewrite_key || rewrite_key == copy_current_key) ->
              object_key = rewrite_key
           :: else -> skip
           fi };
  d_step { copy_keys = copy_keys & ~removed_keys; copy_marks = copy_marks | removed_keys }
}

active proctype check_copy() {
  do
  :: d_step { object_tenant > marked_key && (copy_keys & BIT(object_key)) == 0 -> assert(false) }
  od
}
#endif

#ifdef VARIANT_OVERLAP
/* Three runs of `key destroy`, which all start before the name's next database. */
byte started_count, ended_count;
bool is_reused;

#define HAS_TARGET (target_key >= first_key)

/* The check follows the read of the manifest, whose write is conditional. */
inline purge_database() {
  do
  :: read_version = manifest_version;
     if :: HAS_TARGET -> skip :: else -> goto superseded fi;
     if
     :: atomic { read_version == manifest_version ->
                 assert(!is_reused); is_live = false; manifest_version++; read_version = 0 };
        break
     :: else -> skip
     fi
  od
}

active [3] proctype run_destruction() {
  byte target_key, added_key, read_version;
  atomic {
    started_count++;
#ifdef MUTATE_TARGET_NEWEST_KEY
    target_key = last_key;
#else
    target_key = first_key;
#endif
    /* A run that starts after a success may destroy the next database, so it is not modelled. */
    if :: first_key > 1 -> goto ended :: else fi
  };
restart:
  atomic { if :: HAS_TARGET -> marked_key = last_key :: else -> goto superseded fi };
  purge_database();
  atomic { if
           :: HAS_TARGET -> marked_key = last_key; last_key++; added_key = last_key
           :: else -> goto superseded
           fi };
  purge_database();
  atomic { first_key = (added_key > first_key -> added_key : first_key) };
  goto ended;
superseded:
#ifndef MUTATE_NO_RESTART
  atomic { if :: marked_key >= first_key -> target_key = first_key; goto restart :: else fi };
#endif
ended:
  atomic { ended_count++; assert(ended_count < 3 || marked_key < first_key) }
}

active proctype reuse_name() {
  d_step { started_count == 3 && !is_live && marked_key < first_key ->
           is_live = true; is_reused = true; manifest_version++ }
}
#endif

#ifdef VARIANT_RECOVERY
/* Branch key 1 is the store's. An earlier backup has key 2, also as its current one. */
byte current_branch = 1, branch_copies, backup_copies = BIT(2), ring_branch;

inline store_copy(branch) {
#ifndef MUTATE_NO_BRANCH_COPY
  branch_copies = branch_copies | BIT(branch)
#else
  skip
#endif
}

active [2] proctype create_ring() {
  byte branch;
  d_step { current_branch != 0 -> branch = current_branch; store_copy(branch) };
  /* Not modelled: a loss of the key store between these two requests. */
  d_step {
#ifndef MUTATE_NO_BRANCH_CHECK
    store_copy(branch);
#endif
    ring_branch = branch }
}

active proctype recover_key_store() {
  if
  :: backup_copies = backup_copies | branch_copies
  :: skip
  fi;
  if
  :: d_step { current_branch = 0; branch_copies = 0; ring_branch = 0 }
  :: skip
  fi;
  d_step { current_branch = 2; branch_copies = branch_copies | backup_copies }
}

active proctype check_ring() {
  do
  :: d_step { ring_branch != 0 && ring_branch != current_branch &&
              (branch_copies & BIT(ring_branch)) == 0 -> assert(false) }
  od
}
#endif
