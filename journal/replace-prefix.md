# `replace_prefix`

## Problem

A client that publishes a prefix with `delete_prefix` and puts sends the whole prefix to every site, even if one key has changed. Only `apply`
took the difference, and only for a versioned rule set.

## Decision

The operation is a range delete with a flag that exists only in requests. The leader joins the transaction's net effect with its state, using the same
code as a publication, and logs the difference. Blocks, sites, guards and watchers need nothing new, and the log's format does not change.

| Question | Options | Chosen |
|---|---|---|
| Where the flag is | A list of prefixes beside the operations; a field of the operation | The field. It keeps its order among the other operations, and fits in the struct's padding |
| A wider plain delete in the same transaction | Split that delete around the kept keys; let it win | It wins, since the client asked for those keys to be deleted |
| Many deleted keys | One delete each; one range for each run; a range for a long run | A range from 256 keys. Otherwise removing five million keys would cost far more than `delete_prefix` does, and a watcher would get ranges for two neighbours |
| With `keep_permanent` | Define an order for the two; refuse | Refuse. Skipping a put would delete the permanent key that it was meant to keep |

A seeded test compares 1,000 random transactions, with nested and overlapping ranges, against the same ones with plain deletes.
