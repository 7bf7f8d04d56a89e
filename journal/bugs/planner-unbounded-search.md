# The planner's full-text work had no bound

**Found by:** a model testing cold reads. Reports: `limits/planner_pattern_memory`,
`application/cold_trigram_search_stalls`, `reads/planner_repeats_searches`.

**Symptom:** One query took 1.5 GiB, or 2 to 10 s of CPU.

**Cause:** Patterns were expanded outside the budget, and a search was charged by its rows, although merging a
prefix's doclists takes far longer.

**Fix:** A pattern above 2 KiB, or past the budget, counts as unknown. A search is also charged its CPU time until the
first row, in whole units of 10 ms, so that ordinary plans stay deterministic.

**Failed or rejected attempts:** Counting page accesses would be deterministic, but would overcharge ranked searches.
It was not built.

**Cost:** Such queries can take more rounds.

**Tests:** `test_cold_trigram_search_stalls`, `test_planner_pattern_memory`, `test_planner_repeats_searches` in
tests/regressions.
