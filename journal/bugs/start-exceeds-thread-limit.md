# A node exited at its start under a thread limit

Found by a model that tested limits (`limits/start_under_load_exceeds_thread_limit`).

**Symptom.** With 128 threads, a node that restarted under load beside a paused peer exited with `Resource temporarily unavailable`.

**Cause and fix.** It opened its port and announced itself before it started its periodic threads, so requests took them all. Those threads,
the reserve and the metrics server now start first. The periodic tasks still wait for the announcement. There is no cost.

**Test.** `test_start_needs_no_thread_after_port_opens`.

**A regression of this fix.** The reserve of 14 threads then preceded the server's own threads, so a node with fewer than 40 free threads did not start.
The TSan run of `test_node_survives_its_thread_limit` showed it. The reserve now lies between `HttpServer::StartThreads` and `Listen`, and that test has a case with 35.
