# Gathering reports through the voters

## Problem

The asked node called every site itself, at 2,500 calls a second, and first needed a handshake with each. With 10,000 stub members, `wait` took 4 s and
the first `status` 8.9 s. A wait also reused reports from up to 3 s before its start, so it passed although a follower that had registered since lacked the index.

## Options

Only the last was built. The other figures are arithmetic, for 10,000 sites.

| Option | Cost | Why not |
|---|---|---|
| A higher rate at the asked node | 10,000 handshakes of 0.56 ms, and 45 MB on a replica's link | The first `status` stays above 5 s. |
| A tree of replicas, 100 wide | 100 calls at each inner node | An inner replica could confirm for 99 others. The holder of a replica's key may misreport only that replica. |
| The same with signed reports | 10,000 signatures of about 50 µs, and as many certificates at first | That costs the asked node as much as calling the sites over open sessions. |
| Counts along the gossip overlay | Few bytes | It has the same problem of trust, and a site that is behind has often lost its parents. |
| The voters as inner nodes | 2,500 calls at each of four voters | Chosen |

Voters are trusted already, and each site keeps a session with two of them, also from behind NAT. So the tree needs no handshake. The leader is used last.
The price is that a voter's work for one sweep still grows with the fleet: a quarter of a second of one core at 10,000 sites, by its rate limit.

## The design

- The polls of each site stayed as they were, and only their path changed. All evidence is still judged at the asked node, so the tree cannot make a wait pass.
- One response for a batch would wait for the slowest site, which is up to 500 ms for a held poll and seconds for a dead one. The voter therefore returns results
  in calls of its own, every 5 ms. Messages would have needed a separate way to notice that the last one was lost.
- A site that the tree does not reach is called directly. That adds about 0.8 s to the first `status` after a site has crashed, and about 2 s to a check if a voter has.
- A replica holds its report for up to 300 ms until its followers have reported the index. Before, nearly every wait with followers needed a second sweep.
- Below 250 sites all direct calls start at once, and the detour would only add a hop.

## Reports from before a wait

Clients repeat short waits to show progress, and a call of 250 ms ends before an answer from the other side of the world. So simply ignoring earlier reports would
never complete. A parameter for the start of the first call would leave existing programs wrong. Earlier reports now count as progress. When they suffice, the call
confirms them with one more sweep, if necessary beyond its timeout. The command's first call lasts 2 s, so a usual wait has one sweep.

## Wrong guesses

- **A wait may end later than its timeout without other changes.** A follower passes its deadline to its upstream, and would have reported the late answer as a
  failure. It now allows for the overrun.
- **A lost voter costs only time.** Each poll began at that voter again, and lost 2.3 s there. That is longer than a call of `wait` has to confirm its result, so with a voter down, a wait for a region
  failed for as long as it was repeated. So did any wait at a site behind a tunnel. A voter that loses a batch now gets none for 10 s, and is polled itself. Such a site calls all others directly.
- **Only replicas have relays.** Tunnels gave voters some too, and for one commit a voter was first polled through another.

## Results

[Performance](../docs/performance.md#large-rosters) has the figures. With only the tree, on a busy machine, the first `status` of 10,000 stubs took 1.0 to 1.8 s and `wait` 0.6 to 1.0 s.
The hold for followers was not measured by itself, and `verify` was tested through the tree but not timed.

The fallback is a cliff when CPU is short. A sweep that is slower than the voters' timeout turns into direct calls, whose handshakes cost several times more. At the lowest
priority on an overloaded machine, one first `status` of 900 stubs took 13 s and found 109 unreachable. In three runs on three cores and one at the lowest priority, the benchmark's client
gave up on the asked node, which missed a health check. That client shares its process with the stubs, so it may have been the one that starved. The cause was not established.
