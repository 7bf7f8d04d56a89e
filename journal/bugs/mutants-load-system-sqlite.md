# The simulator's SQL mutants proved nothing

**Found by:** a model that ran all mutants at a16b310. All 25 with `--sql` were reported as detected by a crash at seed 1.

**Cause:** the simulator finds the bundled SQLite relative to its own path. A mutant is linked in a temporary directory, so it loaded
the system's library, and aborted. The control run used the build's own program, which passed.

**Fix:** `run_mutants.py` adds the library's directory to the search path, and links the control as it links the mutant. Without that
directory, the control now fails. A symbolic link to `lib` beside the mutant was tried first, and had no effect.

Two mutants no longer matched their rules:

| Mutant | Defect | After the repair |
|---|---|---|
| `WRITE_AFTER_IMPLICIT_ROLLBACK` | It survived 1,500 schedules, because `AllowsLaterWrites` also refuses those writes. It now removes both conditions | Seed 749: partial save rule |
| `OWN_BEFORE_LEASE` | It crashed at seed 1. It now sends no poll before the first lease write | Seed 646: P6 |

All 91 are then detected, 86 within 3,000 schedules. The others:

| Mutant | First failing seed |
|---|---|
| `SKIP_STEP_OF_UNKNOWN_COMMIT` | 3,161 |
| `COUNT_FROM_REPLY` | 6,354 |
| `EVICT_UNRESOLVED` | 12,400 |
| `PRELOADED_TAKEOVER_OF_LIVE_OWNER` | 18,258 |
| `GRACE_SHARED_AFTER_RESTORE` | 112,307 |

The simulator runs no backups, so no mutant covers them or the `deleting/` lists.

**Cost:** one more link for each mutant.
