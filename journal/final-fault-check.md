# Final fault check

A model that wrote none of the system ran the suite and reviewed the test changes. CI shared the 32-core host, and the runs
overlapped each other; the load average reached 275. No completed check found a wrong answer or a lost write.

| Commit | Run | Result |
|---|---|---|
| 6e91ddc | Simulator, 2,000 seeds | All passed |
| 6e91ddc | `island` | Passed, in 1,751 s |
| 6e91ddc | The other 43 scenarios, seed 1 | 42 passed; **`overload` failed** |
| 6e91ddc | The same without `small-island`, seed 2, saving every history | 41 passed; **`overload` failed** |
| ca3bae7 | 43 scenarios, seed 1, with the stricter `freshness` | 41 passed; **`pause-three-voters` and `bare-majority-of-peers` failed** |
| 5739a22 | Those two, `pause-all`, `kill-three-voters` and `rolling-restart`, after the fixes | 5 of 5 passed |

## `overload`: not fixed in this check

[overload.md](overload.md) has the cause and the later changes.

Of 15,570 writes, 24 (seed 1) and 88 (seed 2) got `outcome_unknown`. There was no election, and memory grew by at most 75 MiB.
The evidence points to CPU starvation: reads that need no peer took up to 0.3 s and 1.5 s. Further runs varied the available CPU.
They explain the failures and do not replace them.

| CPU | Runs | Result |
|---|---|---|
| Load average 230 to 275 | 2 | The failures above |
| 9% to 26% idle | 4 | Passed; every commit within 127 ms |
| Cluster and clients on two shared cores, with one added log line | 2 | Failed: 7,615 and 8,809 unknown outcomes, repeated elections, `freshness` violated |

For 11 of seed 1's 30 unknown outcomes, counting the background workload's, the router abandoned an attempt before its deadline
and the retry got `overloaded`. A follower that misses heartbeats forgets its leader, and `Router.attemptOnce` then cancels its
calls although no other leader exists. The two-core runs logged such cancellations; for seed 1 they are inferred. Waiting for
another leader would not have made either run pass.

## `pause-three-voters`: fixed in 5739a22

`epilog verify` called a voter unreachable 0.4 s after it had resumed. The request was still unsent when the 5 s timeout of older
traffic ended the exchange, and unsent requests were never retried. One that fails as unreachable within 2 s is now retried once.
`TestVerifySurvivesTimeoutOfAnEarlierCall` gives the same error without the fix. Two earlier versions of it, with one pending
call instead of 1,000 messages, did not reproduce the failure.

## `freshness` and failed reads

The check ignored every error but `not_ready`. In the 42 histories of seed 2 that hid nothing: of 308,978 reads at connected
nodes, 2,640 got `too_stale` for a limit under 3 s, 294 asked for a compacted or lost index, and 187 failed linearizable reads needed
the leader. Any other error is now a violation.

The first version of that rule was wrong, and failed `bare-majority-of-peers` on one read. The workload's etcd read of a past
revision is not serializable, so a linearizable replica needs the leader for it. Commit 39a37bf exempts its timeout and
`no_quorum`, and the saved history passes. Nobody else has reviewed that exemption.

## The checker was slow on `island`

Both replicas installed a snapshot and caught up in 1.2 s, about 16 minutes into the run. Checking the history then took over 12
minutes and 6 GB. A profile showed `collectRegisterWrites`, which compared every request with every key.

It now looks up each request's own keys. Commit f3afddd has both versions and a test that found Porcupine's input equal in
5,000 seeded histories with 463,446 operations; the next commit removes the old one. Both also printed the same report for a
saved `island` history. On three cores, a history of 185,000 commits from two nodes now takes at most 9 s and 1.4 GiB.

That saved history is from a run that **failed**: seed 1, with all 24 nodes on three cores that also compiled and tested at low
priority. The island rejoined in 3 s and the run took 925 s, but 19 of 473,615 reads violated `freshness`; no other check failed.
In the example examined, a commit took 4.1 s to reach the last connected replica. The evidence points to CPU starvation: local
reads then took 77 to 284 ms at the median, and the run had 74 leaders and committed 22 of its 200 transactions per second. It was
not repeated with more cores. `small-island` passed on the same three cores.

## Review of test changes

| Change | Verdict |
|---|---|
| `overload` | As strict: the original limits and default settings. |
| `island` | As strict for the promise: 24 nodes, and 5 minutes to rejoin. The 25 minutes bound only the partition. |
| New scenarios | They replace nothing. `lossy-leader` times only probes through one follower, `heavy-loss` does not assert that a suspicion occurred, and `mass-rejoin` has too little data to compete for bandwidth. |
| The restore test renews a certificate | It adds a refusal and keeps the other assertions. Its backup now follows the removal, so a voter unknown to the backup is no longer its case; that order passed when run once. |
| `TestSimultaneousOpensUnderLoss` uses voters | As strict: the same loss, count and limit. `TestForwardedCallsReachOnlyVoters` covers replicas. |
| `servicetest` certifies checkpoints | As strict: no assertion changed, and the store tests the new retention rule. |
