# A forked child held a lease that it had not requested

**Found by:** a model testing the fixes for processes and updates. Reports: `child_inherits_lease`.

**Symptom:** After a parent had opened any database with `lease=on`, each write of a short-lived child took 2.5 s.

**Cause:** [Inherited settings](forked-child-settings.md) included `lease`. `_exit` releases no lease, so the next
writer waited for it.

**Fix:** A child takes `lease` only from the URI of the first connection that it opens or uses.

**Rejected alternatives:** Inheriting it for every inherited connection would keep the delay for those whose URI has no
`lease`.

**Cost:** As in any process, an open with `lease=on` fails in a child whose first connection had none. Inherited
connections still work.

**Tests:** `test_child_inherits_lease` in tests/regressions.
