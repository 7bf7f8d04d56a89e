# An export failed on a slow link

**Found by:** a model comparing the store client with its specifications. Reports: `specs/slow_link_export_fails`.

**Symptom:** Exit code 4 although bytes kept arriving.

**Cause:** Timeouts assumed 128 KiB/s for each of several concurrent requests.

**Fix:** Each 16 KiB of a background download extends its timeouts by 15 s.

**Failed or rejected attempts:** Uploads report no progress, and keep their timeouts.

**Cost:** A progress callback for background downloads.

**Tests:** `test_slow_link_export_fails` in tests/regressions.
