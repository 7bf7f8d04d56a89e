/*
 * Commits and flushes during a compaction (P1, P4), as in src/pack/pending_compaction.cc.
 *
 * The model tracks the pages of one epoch. A flush folds the log into an overlay, whose pages are in
 * one delta object. A compaction reads its source at any later time, and ends with a flush onto its
 * own boot segment. After each step the layers must supply the committed pages, and the manifest must
 * reference the object that the compaction reads. Each MUTATE_* macro removes one rule.
 */
#define PAGE_COUNT 3
#define COMMIT_COUNT 4
#define REWRITE_COUNT 4

/* A page is the number of the commit that wrote it. Zero is a hole. The pages of older layers from
 * index `inherited` on are discarded. */
typedef Layer { byte pages[PAGE_COUNT]; byte inherited = PAGE_COUNT }
Layer boot, overlay, log;
byte committed[PAGE_COUNT];
byte commit_count, rewrite_count;
byte overlay_object, retained_object;  /* What the manifest references. Zero for no object. */

bool is_compacting;
byte source_object;
byte compacted[PAGE_COUNT];
bool is_changed[PAGE_COUNT];           /* By a flushed commit after the source. */
byte changed_inherited;
Layer unflushed;                       /* The log's commits after the source. */

byte index;

#define read_overlay(page) \
  (overlay.pages[page] -> overlay.pages[page] : (page < overlay.inherited -> boot.pages[page] : 0))
#define read_page(page) \
  (log.pages[page] -> log.pages[page] : (page < log.inherited -> read_overlay(page) : 0))
#define min(left, right) (left < right -> left : right)

inline check_manifest() {
  for (index : 0 .. PAGE_COUNT - 1) { assert(read_page(index) == committed[index]) }
  index = 0;
  assert(!is_compacting || source_object == 0 || source_object == overlay_object ||
         source_object == retained_object)
}

inline clear_layer(layer) {
  for (index : 0 .. PAGE_COUNT - 1) { layer.pages[index] = 0 }
  layer.inherited = PAGE_COUNT
}

inline truncate_layer(layer, page_count) {
  for (index : page_count .. PAGE_COUNT - 1) { layer.pages[index] = 0 }
  layer.inherited = min(layer.inherited, page_count)
}

inline add_new_commits() {
  for (index : 0 .. PAGE_COUNT - 1) {
    is_changed[index] = is_changed[index] || unflushed.pages[index] != 0
  }
#ifndef MUTATE_IGNORE_TRUNCATION
  changed_inherited = min(changed_inherited, unflushed.inherited);
#endif
  clear_layer(unflushed)
}

inline flush_log() {
  for (index : 0 .. PAGE_COUNT - 1) {
    overlay.pages[index] =
        (log.pages[index] -> log.pages[index] : (index < log.inherited -> overlay.pages[index] : 0))
  }
  overlay.inherited = min(overlay.inherited, log.inherited);
  clear_layer(log);
  rewrite_count++;
  overlay_object = rewrite_count
}

active proctype commit() {
  byte page;
  do
  :: atomic {
       commit_count < COMMIT_COUNT ->
       commit_count++;
       select(page : 0 .. PAGE_COUNT - 1);
       if
       :: committed[page] = commit_count;
          log.pages[page] = commit_count;
          unflushed.pages[page] = commit_count
       :: for (index : page .. PAGE_COUNT - 1) { committed[index] = 0 };
          truncate_layer(log, page);
          truncate_layer(unflushed, page)
       fi;
       page = 0;
       check_manifest() }
  od
}

active proctype flush() {
  do
  :: atomic {
       rewrite_count < REWRITE_COUNT ->
#ifdef MUTATE_FORGET_FLUSHED_COMMITS
       clear_layer(unflushed);
#else
       add_new_commits();
#endif
#ifndef MUTATE_DROP_SOURCE_OBJECTS
       retained_object = (is_compacting -> source_object : 0);
#endif
       if
       :: flush_log()
       :: skip  /* The upload fails. */
       fi;
       check_manifest() }
  od
}

active proctype compact() {
  do
  :: atomic {
       rewrite_count < REWRITE_COUNT ->
       is_compacting = true;
       source_object = overlay_object;
       for (index : 0 .. PAGE_COUNT - 1) {
         compacted[index] = read_page(index);
         is_changed[index] = false
       }
       changed_inherited = PAGE_COUNT;
       clear_layer(unflushed);
       index = 0 };
     atomic {
       is_compacting = false;
       if
       :: add_new_commits();
          flush_log();
          for (index : 0 .. PAGE_COUNT - 1) {
            overlay.pages[index] = (is_changed[index] -> overlay.pages[index] : 0);
            boot.pages[index] = compacted[index]
          }
#ifndef MUTATE_KEEP_INHERITED_COUNT
          overlay.inherited = changed_inherited;
#endif
          retained_object = 0
       :: skip  /* The compaction fails. */
       fi;
       check_manifest() }
  od
}
