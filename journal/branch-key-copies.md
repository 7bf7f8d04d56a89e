# Immutable copies of the branch keys

## Problem

A store and its backup had different branch keys under one object name. The documented recovery copied one over the other, and so
[destroyed the only key](bugs/recovery-overwrote-branch-key.md) of every ring that the backup lacked. Backups with their own branch
key exist, and 0.4.0 must still open every store.

## Options

| Option | Result |
|---|---|
| Give a backup its source's branch key | Kept, but insufficient: it does not reach an existing backup. It lets running nodes and 0.4.0 open recovered rings. |
| Replace an existing backup's branch key, and wrap its rings again | Rejected. An interrupted run leaves rings under two keys, so it needs the next option anyway. |
| **Also store each branch key under a name with its id, its master key's version and [the wrapping's checksum](bugs/vault-restore-locked-store.md)** | Chosen. A copy of one key store over another only adds such objects. The old object only selects the key of new rings. |
| Unwrap an unknown branch key when a ring names it | Rejected. A running node would need the key server, and its token. A start lists the keys instead. |
| Only change the guide | Rejected. Scripts that follow the earlier guide exist, and a running node would still wrap rings with a lost key. |

## Cost

A process with a master key starts with one more LIST, and two more GETs if the store is its own key store. With Vault, it also sends one
`encrypt` request. The creation of a ring takes one more GET. Wakes and commits are unchanged. These are counts from the code; no time was measured.

## Limit

A ring has no such copy. An operator who overwrites an intact ring with an older one loses the keys that rotations have added since.
Immutable copies of rings would make each destruction delete a set of objects that a late write can extend, so the guide copies only
missing objects.
