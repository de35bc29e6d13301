# A narrow token can estimate the number of keys under a wider guard

**Found by** a model that read the documented limits against the promises.

**How it showed.** A token for `block/a/` tries transactions of several sizes. The largest that a percentage guard on `block/` accepts gives the number of keys that it measures against.

**Why it cannot be fixed.** The rule is to refuse `n` changes exactly if `n` exceeds a share of `N` keys. Any writer learns whether its own write was refused, so a search over `n` finds `N`. Hiding it takes another rule:

| Option | Why not |
|---|---|
| Measure against the keys that the token may read | Automation with a narrow token could not add its second key, and the same change would pass or fail by who sends it. |
| Round or perturb `N` | The guard would no longer keep its percentage, and the estimate would remain. |
| Refuse `ruleset/check` to narrow tokens | `diff` would stop working for them, and writes reveal the same. |

Only a count is revealed, never a key or a value. The deletions and changes in a nested rule set are now measured against its own keys, which its token can read anyway.
