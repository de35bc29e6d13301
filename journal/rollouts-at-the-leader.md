# Rollouts and overrides at the leader

## Problem

A rule set reached all 900 sites in 200 ms, also when it was wrong. Overlays let some sites see a difference. This entry is about who writes them:
how a staged version stays an ordinary `apply` in every rule, while other writers go on and leaders change.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How a start is judged | A second planner for overlays; or resolve the request as an `apply`, check it, and convert its operations to entries | The second. Guards, confirmations and counts are the same code, so they cannot differ. |
| The name of a rollout | The stored overlay ID; the index of the start | The index. Staged entries need their ID before the index exists, but the recorded answer to a retry has only an index. Indexes also jump at a restore, so a lost rollout's name is never reused. |
| When the record is built | In the evaluation; at the commit | At the commit, like the audit. A deadline of 2 minutes would otherwise run while a large start is staged. |
| How a finished rollout reaches the base | Small edits and then an empty version; one staged transaction | One transaction. With edits, voters, `export` and backups would show half a version. The leader submits it to itself as a job, so it needs no code for locks, pacing or restarts. The record alone asks for it, so the next leader repeats it. |
| What the finish applies | The whole input again; what is still staged | What is still staged. The input would undo an emergency write at the moment when the operator believes that all is well. It is also not stored. |
| Which write withdraws a staged key | What the request resolves to; what it submitted | What it submitted. The `del` of a key that only the canary has resolves to nothing. |
| A conflict | A refusal; a recorded false condition | Recorded. The API promises that `condition_failed` settles a request ID. With a refusal, a delayed attempt could apply after the abort. |
| The unit of an override | One overlay for each selector; one for each selector and prefix | The second. One overlay for `site=fra-1` with two distant keys would have the empty prefix, and every read at that site would pay for it. |
| Required stages | Compare selectors; compare sites | Sites. `site=fra-1` before `ring=canary` is then allowed, and a second spelling of the same sites does not pass for a new stage. |

## What the simple rule missed

- **An emergency block became part of the version.** A key counts as added if the newest version lacks it, and the completion is newer than a block from during the rollout.
  The next `apply` would have lifted it unasked. The version now has the rollout's start as its baseline, and names the index of its own keys.
- **A tombstone lifted a block.** If the base hides a temporary value under an entry that the new version drops, an `apply` reveals it, but readers do not look at hidden values.
  The entry is then a copy of that value, which later writes and expiry keep current.
- **Readers ignore time,** so a staged entry with a `ttl` needs the leader's expiry. Deleting it would show the old version again, so it becomes a tombstone.
- **`--prune` cannot be staged,** because a temporary value hides every rollout. It is refused.
- The command `apply` replaced the message of every `condition_failed` by its own guess, so the conflict did not name `rollout abort`. Only the test on real processes showed that.

## Checks

A seeded model replays the log and predicts four views after each round of concurrent rollouts, overrides, label changes, writes, expiries and elections.
It passed 300 seeds; CI runs 12. Of ten mutations, seven failed a test at once. One more did after the model also compared the owners of keys, and one after a test of large
requests that race with a start. The last, which drops a rollout's entries from the keys that a large write locks, still passes: it matters only if such an entry expires during that write.
The cluster simulator has no overlays, because its checker knows no rule sets.

## Measurements

Three voters and two replicas on loopback, 8 cores, 1M keys that all change. Each figure is one run. Another client puts a key under the prefix five times a second.

| Step | Until it is readable | Slowest of those puts |
|---|---|---|
| Direct `apply` | 17.6 s and 19.9 s | 6.0 s and 6.9 s |
| Start | 16.9 to 18.3 s in four runs | 4.7 to 5.3 s |
| Stage; abort | 5 to 6 ms | Under 10 ms |
| Completion, while a staged key is also put each second | 73 s | 14.3 s |
| The same, after the changes below | 57 s | 7.6 s; 17.1 s for a staged key |

Each put of a staged key makes a staged operation obsolete, and restarts the completion. The fourth attempt then staged under the lock of the whole prefix.
Now only puts of staged keys wait for that attempt, the first evaluation takes no lock, and a rule set without hidden values saves two lookups a key. The three were measured only together.
The remaining seconds are the one evaluation under the lock that every large publication needs after a concurrent write.
