# An import failed on a slow uplink after sending everything

**Found by** a model testing the core: `import_times_out_on_slow_uplink`.

**Symptom.** Over a steady 20 Mbit/s, an import or a commit of 200 MB ended with `PUT ... timed out after 0 attempts`.

**Cause.** An upload's timeout depends on its own size, and started at its submission. The small last object waited for over 60 s behind
128 MiB of larger ones, which filled the priority class.

**Fix.** An upload that finds its class full starts its timeout when it leaves the queue, as background requests already do.

**Cost.** In an outage, such an upload fails only after the transfers before it and its own timeout.

**Test.** `FetchSchedulerTest.TimeoutOfUploadExcludesWaitForLargerUploads`.
