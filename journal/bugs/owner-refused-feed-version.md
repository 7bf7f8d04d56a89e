# The owner refused a version that another node had returned

Found by a model testing the feeds: `feeds/owner_refuses_feed_version`.

**Symptom.** With no fault, 8 to 10% of the polls through two nodes were told to discard their copy.

**Cause.** Another node can read a saved manifest before the owner has the reply to its write, and the owner answered from memory. The replicas' endpoints did the same.

**Fix.** All three read the manifest from the store before they refuse a position that is ahead.

**Cost.** One read for each such request.

**Test.** `test_owner_accepts_version_before_its_reply`.
