# Concurrent scans stopped a replica's replication, and deposed a leader

Found by an independent tester (a model).

**How it showed.** 128 clients scanned 35 MB each at a one-core replica, which fell 22 to 27 s behind. At a two-core leader they caused elections. Two clients with the same throughput did no harm.

**Cause.** Nothing bounded the runnable reads. Each hop of replication waited 10 ms for each of them in Go's run queue.

**Fix.** A read that has run for 0.5 ms continues in slices, and waits for one of two slots per core before each. It is in the service's scans, so every protocol, `export` and the check of a rule set have it.
The search of `history` and a watch that replays the log use the same slots. Backups, `verify` and past states were already bounded in number.

| Option | Result |
|---|---|
| A slot for the whole read | A slow client would hold it. Releasing it around each write to a socket needs every adapter to remember that. Not built. |
| Tickets at a fixed rate | The rate cannot know a starved host's capacity. Not built. |
| Slots that free themselves after 2 ms | The replica was 0.62 s behind at the median and 3.46 s at worst, so the script still failed. |
| **The same, with a yield after each wait** | 0.03 s and 0.25 s. Scans that woke each other had kept the local run queue busy, and Go then serves the global one, where the network's goroutines wait, only in each 61st round. |

The replica served 10 scans a second before and after, in one run each. At the leader no write failed, their p99 was 0.18 s, and there was no election.

**Tests.** `TestFewScansCompeteForTheProcessorAtOnce` fails on the previous release, with 107 to 117 of 128 scans running; now about 8 are. `TestReadsThatWaitForTheirClientsHoldNoSlot`. Only the tester's script covers the yield.
