# Second fault check of the third release

The system changed after the [first check](release-3-fault-check.md). So another model that wrote none of it checked commit a62e4da against the
[guarantees](../docs/guarantees.md). No run of the check failed, and none was repeated. [A later run did](#a-failure-after-the-check).

| Run | Result |
|---|---|
| All 58 scenarios, seed 1 | All passed |
| `rolling-upgrade` from ca4a3d0, and again from 08c27fa | Passed; the longest gaps in writes were 0.11 s and 0.13 s |
| Checked in those 59 runs | 3.9 million operations for linearizability, 2.5 million reads for freshness, and 14.4 million watch events |
| Upgrade of a running deployment of b42310f, and of ca4a3d0 | No wrong answer and no lost write |
| Restore of a backup of each | Whole on all nine nodes |
| Simulator, seeds 1 to 10,000, on another machine | All passed |
| Power loss on separate virtual machines, by [the first check's plan](release-3-fault-check.md#power-loss) | Passed: 126,986 operations checked, 21 torn log tails discarded, and all eight nodes equal at index 37,701 |

The scenarios' host had 32 cores. The load average was meant to stay under 60, but its median was 76 and its maximum 127, because `island` and the scenarios with 14 replicas overlapped.
So these runs say little about speed.

## New scenarios

Each covers a change since 08c27fa that no scenario combined with faults. They also passed with seeds 1 to 3 before the freeze.

| Scenario | At a62e4da | With 08c27fa |
|---|---|---|
| `lost-member-change` | The three survivors commit again; writes stopped for at most 2.1 s | **Fails:** no write commits in 60 s after the promotion, so the removal is not reached |
| `corrupt-catalog` | The cluster resumes with every acknowledged write | **Fails:** no write commits in 60 s |
| `pausing-leaf` | The leaves dropped both dead feeders in 1.0 s and 1.2 s | **Fails:** the leaf has not replaced them after 5 s |
| `short-outages` | Passed | Passes |

- `lost-member-change` needs a moment at which only the leader knows of a commit. It delays the voters' links by 150 ms, and kills all voters as soon as one lists the change.
- Every other scenario keeps two watches open at each node. A store reuses its decoding buffers only without watchers, so that path ran only just after a start or a
  watch's end. `short-outages` closes all watches for 1.3 s of every 1.7 s. With a seeded bug that caches a reused block, it found 376 violations of `watches`, and `kill-leader` found 18.
- `short-outages` also makes transactions queue for the memory budget through a failover. It does not measure memory, and no leak of a charge was seeded to test it.
- It was also written for the faster catch-up after [short outages](short-outage.md), which was removed before the freeze.

Twelve older scenarios, `rolling-upgrade` and both upgrades also ran once on d9c5c6f, to find faults before the freeze. All passed.

## The write gap of `floor`

`floor` reports a longest write gap of 5.01 s in each check. The scenario causes it: it stops the workload for 5 s, so that the feed's keys expire before it offers the floor.
In this run that was from 2.15 s to 7.16 s. Every write at the floor then committed within its timeout of 1 s. `idle` stops its writes too.

## Upgrades

The first check's script ran on five voters, four sites and 200,000 keys, with a token, a guard and versions. It now also does the changelog's last steps: it removes
`serve-stale-on-start` and sets key types. It does not cover the alerts, the reload scripts or programs that embed a replica.

| From | Right answers during the upgrade | Acknowledged writes, all present | Commands of the old client |
|---|---|---|---|
| b42310f | 22,956 | 2,067 | 12 of 13 work; `backup` refuses the new format, as the changelog says |
| ca4a3d0 | 1,824 | 159 | All 13 work |

The other reads failed while their site restarted, or asked for an index that it did not have yet. Sites of ca4a3d0 also refused the script's reads until their turn, because
it sends no token and allows anonymous reads only at the upgrade. `rolling-upgrade` covers reads at those sites.

## A failure after the check

One later run of `random-power-loss`, seed 1, **failed** in CI. Its last round flipped a bit in every chunk of a replica. That replica served new writes at once, so the scenario took it for recovered,
and ran `epilog verify` 5.6 s after the damage was detected. It had fetched 4.4 of 10.5 MB, and had no source for the rest. A store waits 10 s for chunks before it asks for a snapshot,
and the run ended at about that time, so `convergence` failed too. No answer was wrong.

The corruption scenarios wait up to a minute until a damaged node serves every key, and the random ones now end with the same wait. That run does not show that the replica would have finished its repair, but in `corrupt-chunk` a repair ended after 10.7 s.
Another model read the change and found it as strict. Three runs passed after it, and none of them damaged chunks alone in its last round.

## Still open

`rolling-upgrade` [once broke `freshness`](promotion-commit.md#the-failed-rolling-upgrade) at a leaf on a starved host. It passed three times here. The fix for hosts that keep pausing
may be the reason, but nothing here proves that.
