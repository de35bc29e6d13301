# Checking that an index and a site name one state

**Problem.** The history checker rebuilt one state for each index, from requests that all put a marker. With overlays a key's value also depends on the site,
and three kinds of commit have no client: an expiry, the abort at a deadline, and the version that follows a finish. The overlays' own model tests were written
with the code, and ran without faults.

The model, `checker/overlay_model.go`, was written by a language model from the manual, and committed before it read the overlays' code. The rules for expiring entries
were added after it had read `docs/design/overlays.md`, and the abort at a restore once the manual stated that.

## Options

| Question | Options | Chosen |
|---|---|---|
| Where do the keys live? | In the existing workload, or under a prefix of their own | Their own. The existing model takes a `mod_index` for the index of a request, which an overlay's entry breaks. The other scenarios also keep their workload. |
| How are reads checked? | New checks, or one ordinary model for each site | One model for each site, derived from the overlay model. Atomicity, `min_index`, staleness, freshness and availability then apply unchanged. |
| How does it learn a step's index? | Markers, or retries until the step is settled | Retries. An override, a label and a rollout step cannot carry a marker. A refusal does not settle an earlier attempt, so there the first sighting of the value decides. |
| And that of the leader's commits? | The audit, or `GET /v1/rollouts` | The list. It has only the last ended rollout of a prefix, so each driver reads it linearizably before the next start. A separate reader covers the time in which a restore pauses the drivers. |
| And that of an expiry? | Only values that outlast the run, or inference | Inference: the first index at which any client finds the value gone. Without it, nothing would test the values that a staged removal uncovers, which expire at one site while the base has no change. |

Only the chosen options were built. Short-lived entries are confined to rollouts that never finish. If the base had one, a later start might stage its removal or find it
expired, and the model would have to follow both.

## Does it detect bugs?

Each of these was compiled into the server, and `rollout-follower-restarts` ran once, for 20 to 25 s, at a twentieth of the usual write rate.

| Seeded bug | Violations |
|---|---|
| A staged entry hides a temporary value | 208 `read-at-index`, 135 `atomicity`, 189 `watches` |
| A write leaves its key staged | 377, 334 and 141 |
| A watcher gets an event when a finished rollout becomes the base | 73 `watches` |
| An expired staged entry uncovers the base | 99, 96 and 67 |

## What failed

- The first `cut-off-canary` run reported a refused `apply` as committed. The workload had carried that input's values into the next one, so the checker took them for its commit.
  A refused input is now never reused.
- Two `random-rollouts` runs had 12 nodes on three busy cores, and about 40% of their packets were late. They failed `freshness` and `availability` at followers behind lossy links, and no check of contents.
- `rollout-snapshot` first had followers, which `snapshot` is not written for: it sends 64 MB through their lossy links, and waits for a scoped follower to trim a log of keys that it lacks.
  It now has none, and `rollout-follower-snapshot` covers them.
- One `rollout-restore` run had a server that already aborted rollouts at a restore, and a model of the manual from before that. It failed in the first state of the new history, as it should.
- Two of five `rollout-follower-restarts` runs on three busy cores, with over 50% late packets, failed `availability` at a follower. So CI runs the same faults without followers.
  In one of them a `POST` also got EOF from a healthy voter.
  The likely cause, which was not confirmed, is a pooled connection that had never had a request, which a node closes after 15 s. The workload now drops idle connections after 10 s.
- One `rollout-restarts` run showed an HTTP watcher of the base a large `apply` that deleted an absent key. A `del` had overtaken the staged transaction, which keeps such an operation because it changes nothing.
  The manual did not say so. It does now, and the checker accepts that deletion from a write or a version of the base, but from no step of an overlay.
- On those three cores, one more `random-rollouts` run and one `rollout-restore` run failed `availability`: half of the ordinary 400 KB transactions exceeded their timeout of 1 s, the last at a follower.
  Each scenario passed once on eight quiet cores. Whether `random-followers` fails as often on three was not measured.
- The table in `docs/reference/rollouts.md` said that a site sees no key where the input drops it, and `docs/ownership.md` that it sees the hidden temporary value. The model followed the second, as does the product.
