/*
 * A long import or fork (P4).
 *
 * cleanup.pml assumes that a writer references no sealed upload. This model checks that of a writer
 * whose takeover is published again during its uploads. A cleaner can also take the database over.
 * An object's index is its sequence minus one. Each MUTATE_* macro removes rules.
 */
#define OBJECT_COUNT 3
#define ALL_OBJECTS_MASK ((1 << OBJECT_COUNT) - 1)

/* Store. */
byte epoch = 1, sealed_sequence, existing_mask;
bool is_published;

/* The writer. Its epoch is 1. */
byte last_sequence, uploaded_mask;
bool is_batch_open;

/* VARIANT_NO_BATCH shows that the check of the transition alone keeps P4. */
#if defined(MUTATE_COPIES_WITHOUT_BATCH) || defined(VARIANT_NO_BATCH)
#define OPENS_BATCH false
#else
#define OPENS_BATCH true
#endif
/* VARIANT_NO_TRANSITION_CHECK shows that the batch alone does. */
#if defined(MUTATE_COPIES_WITHOUT_BATCH) || defined(VARIANT_NO_TRANSITION_CHECK)
#define is_transition_valid true
#else
#define is_transition_valid (sealed_sequence == 0)
#endif

active proctype replace_database() {
  byte index;
  atomic { last_sequence = OBJECT_COUNT; is_batch_open = OPENS_BATCH };
  do
  :: atomic { uploaded_mask != ALL_OBJECTS_MASK ->
       select (index : 0 .. OBJECT_COUNT - 1);
       uploaded_mask = uploaded_mask | (1 << index);
       existing_mask = existing_mask | (1 << index);
       index = 0 }
  :: atomic { epoch == 1 -> sealed_sequence = (is_batch_open -> 0 : last_sequence) }  /* Renewal. */
  :: atomic { uploaded_mask == ALL_OBJECTS_MASK && epoch == 1 ->
       assert(is_transition_valid || !OPENS_BATCH);  /* No valid replacement is refused. */
       if
       :: is_transition_valid -> is_published = true; sealed_sequence = last_sequence
       :: else -> skip
       fi;
       assert(!is_published || existing_mask == ALL_OBJECTS_MASK);  /* P4 */
       break }
  od
}

active proctype delete_dead_objects() {
  byte read_epoch = 1, read_sealed_sequence, index;
  bool is_referenced;
  do
  :: d_step { read_epoch = epoch;
              read_sealed_sequence = sealed_sequence;
              is_referenced = is_published }
  :: d_step { epoch = 2; sealed_sequence = 0 }  /* Seals uploads that look abandoned. */
  :: atomic { !is_referenced ->
       select (index : 0 .. OBJECT_COUNT - 1);
       if
       :: read_epoch > 1 || index < read_sealed_sequence ->
          existing_mask = existing_mask & ~(1 << index)
       :: else -> skip
       fi;
       index = 0;
       assert(!is_published || existing_mask == ALL_OBJECTS_MASK) }  /* P4 */
  od
}
