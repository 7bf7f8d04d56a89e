# Slow functions took more than their tenant's share of the CPUs

- **Found by** a model testing the limits: `limits/slow_function_cpu_share`.
- **Symptom:** 300 queries with a slow `LIKE` made another tenant's scan 45 times slower.
- **Cause:** after cheap requests there are 64 times more slots, and one tenant may take half of them. A request
  inside a slow function never yields, so 161 threads competed for 4 CPUs.
- **Fix:** while one of a tenant's requests has run for 4 ms without yielding, the tenant gets no slot beyond the
  number of CPUs plus two.
- **Rejected:** preempting such threads. A thread cannot raise its priority again without a privilege, and a
  wait in a signal handler would allocate memory there.
- **Cost:** a tenant with many concurrent cheap requests queues while one of them is slow or descheduled.
- **Test:** `test_slow_function_cpu_share`.
