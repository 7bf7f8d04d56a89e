# Readers, column names and error messages exceeded the memory limit

A model testing the limits found these on a node with a limit of 512 MiB. Each report's test is `test_NAME`.

| Report | Peak | Cause | Fix |
|---|---|---|---|
| `limits/reader_snapshot_memory` | 2.5 GiB | Each open transaction kept its version alive, with up to 16 MiB of page images. Nothing counted them. | `ReaderSnapshots` counts the versions of open read transactions, and of queries that have run for 20 ms. Past an eighth of the memory limit, the oldest readers of the largest holder end. |
| `limits/column_metadata_memory` | 759 MiB | The JSON of a result's columns was built, and cached, without a charge. | It is charged while it is built, before the statement runs, since a saved commit cannot be refused. Long names are not cached. |
| `limits/error_message_memory` | 2.1 GiB | A message can quote any value. | Messages are truncated to 64 KiB. |

Charging each distinct version whole was rejected. Versions a small commit apart share nearly all of their
memory, so a few dozen ordinary readers would have been ended. Shared parts count once. That measurement visits
every logged page, so it runs only when the sum of whole sizes since the last one exceeds the limit.

**Cost:** a read transaction that spans requests visits its version's logged pages once.
`tests/cluster/test_reader_snapshots.py` covers running queries, and readers that share their memory.
