# One bound for unpredicted reads

## Decision

Each round that SQLite waits for earns the bytes that a round is worth, and they are fetched from around the missed page in storage order, into the disk
cache. That is the ski-rental rule, with the purchase spread over the rentals: a download needs bandwidth and a miss needs latency, so they overlap.
