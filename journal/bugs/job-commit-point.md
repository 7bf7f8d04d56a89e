# A refused job ran, and a running job never started

**Found by:** a model testing the operator's tools.

**Symptom:** `POST /admin/jobs/sql` returned `UNAVAILABLE` for a job that ran. If its creator died between two writes, a job stayed
`running` and never started. `resume` and `cancel` had the same two writes.

**Cause:** a job needed its record and then an entry in `jobs/active`, and the second write's error was returned as it was.

**Fix:** the entry comes first, so the record's write is the only commit point, and its failure is `COMMIT_OUTCOME_UNKNOWN` with the id. The
scheduler keeps the entry of a missing, paused or failed job until it has seen no addition for 5 minutes. The entry is written again after
the record, without affecting the result. That covers a longer pause of the creator, and a scheduler of 0.4.0.

**Rejected:** a periodic listing of the records. It would start the jobs that 0.4.0 left behind, months after their requests failed.

**Cost:** two more requests to create a job, and one read a second for 5 minutes after a job pauses or fails. A creator that pauses for
5 minutes between its writes and then dies still leaves a job that needs `jobs resume`, as does one that dies beside a scheduler of 0.4.0.

**Tests:** `test_refused_job_is_not_stored`, `test_failed_record_write_has_unknown_outcome`, `test_refused_resume_leaves_job_stopped`.
