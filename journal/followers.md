# One stream from an upstream, and when to leave it

## The problem

Eight servers of one site pulled six to eight copies of the log over the site's link, each needed a certificate from the authority,
and a site without UDP could not join. A follower had to need only outbound TCP and a token, and keep the promises of a replica.

## Options

These were weighed on paper. Only the last of each group was built.

| Question | Option | Verdict |
|---|---|---|
| Transport | An HTTP upgrade, with questions and blocks on one connection | A balancer needs configuration for it, and an answer about staleness would wait behind the blocks. |
| | A one-way stream that dates each bound from the stream's request | It needs the upstream's clock to run at the right rate for the stream's whole life. |
| | A one-way stream, and polls beside it | Five small requests a second. The same polls find a better upstream. |
| Snapshots | Catch-up's receiver, over HTTP | It schedules many sources and estimates their rates. With one source on TCP, none of that applies. |
| | The upstream decides, and the follower uses the installer directly | It shares the installer, the differences, the decoders and the threshold with catch-up. |
| Writes | Proxy the client's HTTP request | The Redis and etcd protocols would each need their own. |
| | `forward.Router`, with the upstream as its route | Request IDs, retries and the limiter come with it. |
| Authorities | Pin the first upstream's | A rotation does not cross-sign, so it would stop every follower for good. |
| | Take them from each stream, unless `--cluster-ca` pins them | The default then trusts the upstream as any client does. |

## What failed

- **Every follower moved at the end of an outage of the voters.** The first rule left an upstream as soon as another was 500 ms
  fresher. The seeded simulation showed two to five sessions in most seeds where one was expected: after the outage, a poll finds
  a fresh upstream before the stream's next status arrives, and that may even be the same node. The other must now stay ahead for
  500 ms, which adds that time to the lag behind an upstream that is cut off.
- **A damaged follower of a follower had no way to get a checkpoint** in a cluster that had none yet, because only a node on the roster could ask
  the leader for one. The poll now passes that request up.
- **A follower with a wrong `--tls-ca` made four handshakes a second for ever.** Failed polls now back off.
- **Without a majority, a write through two followers took 6 s to be refused,** since each hop waited 2.5 s for a leader. Now only the last one does.
- **The first measurement used values of the minimum size** by mistake. It gave 0.198 cores for the upstream and 0.035 for a follower.

## Measurements

`experiments/followers` ran one voter, four replicas and the followers on four cores of a Xeon at 2.8 GHz, over loopback without TLS.
The load was 3,000 changes a second of 750 bytes, in 50 transactions, into an empty store. Other work shared those cores, and the
32-core host had a load of 60 to 75. Each column is one run.

| Measure | Target | 4 followers | 40 followers |
|---|---|---|---|
| Behind the upstream: median; p99 | p99 of 10 ms | 0.9; 4.3 ms | 3.1; 51 ms |
| Longest lag when the upstream is killed | 1.5 s | 0.03 s | 0.28 s |
| The same when it is paused; cut off | 3 s | 0.76; 1.48 s | 0.96; 1.57 s |
| Cores of a follower | 0.03 | 0.055 | 0.050 |
| Cores of a replica that only answers standby polls | 0.04 on a quiet host | 0.077 | 0.075 |
| Cores of the upstream | 0.25 for 40 | 0.111 | 0.249 |

A follower misses its target here, although it takes about 0.7 of a replica's time, which is the target's ratio. Forty of them take
two of the four cores, and all wake for the same block, so that p99 probably measures the run queue. Neither was profiled.

An empty follower was ready 0.8 s after its start, with 100 MB from a snapshot and the log.

The limit on distant snapshots was not measured. [lossy-follower-stream.md](lossy-follower-stream.md) has the stream under loss.

## On quiet cores

The same experiment on an otherwise idle AMD EPYC with 32 cores. The columns are two runs with 40 followers and one with four.

| Measure | Target | 40 | 40 | 4 |
|---|---|---|---|---|
| p99 behind the upstream | 10 ms | 2.9 ms | 2.9 ms | 1.4 ms |
| Longest lag when the upstream is killed; paused; cut off | 1.5 s if it dies | 0.03; 0.76; 1.43 s | | |
| Cores of a follower | 0.03 | 0.054 | 0.056 | 0.057 |
| Cores of a replica without streams | | 0.084 | 0.094 | 0.078 |
| Cores of the upstream | 0.25 for 40 | 0.379 | 0.403 | 0.128 |

So the 51 ms were the run queue. The upstream costs more here than on four shared cores, probably because each write then wakes an idle core.

**The upstream misses its target.** In its profile the writes to sockets were the largest item, and chunked encoding made three of them for each frame.
Without it, three alternating runs with 20 followers on three cores took 0.171 to 0.178 cores instead of 0.190 to 0.197, of which 0.075 is any replica's.
That is 15% less for each follower, which would leave about 0.34 for 40 on the idle machine; that was not measured. Fewer writes would need to hold blocks back.

**The follower misses its target.** About half of its profile is the store's background work, such as checkpoints and sorting new keys, and a fifth is applying blocks.
A replica has both too. Polls and timers are under 5%, and verifying and reading the stream 10 to 15%. The floor without a change of the store is therefore about 0.04 cores. Every put of
this experiment adds a key to a growing store, which may overstate that work; a store that already holds 3 GB was not measured.
