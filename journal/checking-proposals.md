# The leader checks each block before it proposes it

## Problem

A token with 64,000 prefixes, 3.8 MB of JSON, was staged correctly. Its audit entry repeated the prefixes in the block of the
commit, after every size check, and JSON turned each `&` into six bytes. That block compressed well, so Raft's limit on its size
let it through. No node could decompress it within 4 MiB. Writes stopped for good, and after a restart so did reads.

## Options

| Option | Verdict |
|---|---|
| Count the audit in the request's size | Fixes one example. The next writer of records forgets it again |
| Refuse the request with `too_large` at the commit | A token that is older than the audit could then never be revoked, since that entry lists its prefixes too |
| Parse and decompress each sealed block, as a node does | Adds a decompression and a hash to every commit, and proves only that the compressor works |
| **Run the nodes' decoder on the body before it is compressed, and replay the stagings' hashes** | Chosen. The decoder runs beside the compression, off the leader's loop for ordinary blocks |
| **Bound every part of an audit entry** | Chosen too, so that no request reaches the check. Over 192 KiB of prefixes become the one that covers them |

## When the check fails

The leader's pending state already holds the block's writes, and later blocks depend on them. So it ends its term and passes the
leadership on. A cluster of one voter needs a restart. The block's writes get `internal`. The usual answer of a former leader would
have made the router send the same request to each successor.

The first version stepped down inside the call that seals. That call is reached from the loop over the large transactions, which would then
have answered dropped ones twice. The step now waits for the end of the tick.
