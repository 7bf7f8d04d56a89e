# A reader without the master key hid a crashed node's commit

Found by a model testing the feeds: `feeds/keyless_reader_hides_commit`, and `feeds/feed_ignores_stored_window` for the retention.

**Symptom.** While `changes --all --follow` ran without the key, the last commit of a crashed node got no entry for any reader. A node without `--restore-window` deleted entries
after 7 days in a store with a longer window.

**Cause.** A collector ignored each error of a manifest's read, postponed the name by 20 s, and dropped it after 7 days. The follower always came first. The retention read the
process's option.

**Fix.** A name whose manifest is refused stays due for other collectors, and no error drops a name. A collector without a key fails if it can recover none. One with a key
continues, so that a database whose key is lost stops no feed. The retention uses the store's window, and counts from an entry's collection, since a recovered entry has the
time of its database's last change.

**Cost.** While a manifest stays refused, each collection reads it and its record. A damaged one is read every 20 s until it is recovered or purged. An expiry reads `format`.

**Tests.** `test_keyless_reader_hides_no_commit`, and `FleetFeedTest.ReaderThatIsRefusedAManifestDelaysAndDropsNoEntry` and `EntriesStayForTheRestoreWindowOfTheStore`.
