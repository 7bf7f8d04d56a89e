# A cancelled job committed later, and reported nothing

**Found by:** a model testing the operator's tools.

**Symptom:** `jobs cancel` reported 0 done and 0 failed while another node still sent the job's commit, which was saved afterwards.

**Cause:** the coordinator abandoned running items, and a stopped job did not show its pending names. A pause, the failure threshold, a
drain and a lost coordinator left such names too. An unknown outcome was also replaced by the error of a later attempt.

**Fix:** the coordinator tracks the names for which an attempt can have saved a write. Whenever it resigns, it stores them as failures with
`COMMIT_OUTCOME_UNKNOWN`, and a successor takes them back. The names of a lost coordinator count as such. It can also have started names
after its last checkpoint, so the job's `error` says that until a successor has passed them. A cancellation gives running items 2 s, so most
have a known outcome. A worker no longer reports a partly saved directory as cancelled or fenced.

**Rejected:** storing each name before its start, which limits a job's rate to that of the record's writes.

**Cost:** `cancel` takes up to 2 s longer, in which running statements can commit. A statement that another node interrupts is listed as
unknown although it saved nothing. The late commit itself remains possible, as after any unknown outcome.

**Tests:** `test_stopped_job_lists_unresolved_commit`, `test_stopped_job_reports_lost_coordinator`,
`test_cancelled_job_lists_partly_migrated_database`.
