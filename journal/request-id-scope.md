# Request IDs belong to a token

## Problem

IDs were global, and a retry was answered before authorization. A token that reused another's ID got `invalid_request`
for its own key, and a success for a key that it could not write. Two deploy scripts that both count from 1 are enough.

## Options

| Design | Why not, or why |
|---|---|
| Mix the token into the digest | The second token is still refused for its own key. |
| Let the store key every record by author and ID | Replaying an old block would give other records than the old build's checkpoint of it holds, so nodes would disagree. |
| Log the author inside the ID | Every reader of events would have to remove it again. |
| One bit in the transaction that says the ID is scoped | Chosen. It shares the byte of the override flag, so old blocks decode and apply exactly as before. |

The scope is the token's name, not its secret, so a retry survives a rotation. A record without the bit answers a retry
only if the digest matches, because otherwise it may be another token's. A test pins a digest computed by b42310f.

## A retry with `unchanged_since`

The receiving node counts the prefix at that index, and the count was part of the digest. After a checkpoint a replica
could not count, and answered `compacted` for a write that had committed. A derived count is now left out of the digest,
and a node that cannot count asks the leader for the recorded result only.

The cost is that such a request, first sent to b42310f without `key_count` and retried after the upgrade, counts as new.
Its condition then fails if the first attempt changed the prefix.
