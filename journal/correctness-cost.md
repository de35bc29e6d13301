# What the bug fixes since the third release cost

The third release, 9de40e7, and a later commit ran alternately, three times each, on a 32-core EPYC virtual machine that ran nothing else. Each run was:

    epilog-bench local --scenario FILE      # 25 s of steady load with random kills
    epilog-bench throughput --duration 4s
    epilog-bench reads --keys 200000 --initial-changes 30000 --cores 4 --rounds 1 --duration 2s --cases 'get32-uniform|range-skewed|embedded'

Every run passed its check of the answers.

## Commit 42d85cf

| Measure | 9de40e7 | 42d85cf |
|---|---|---|
| Publish-to-fleet p99, ms | 225, 166, 166 | 165, 165, 165 |
| Durable writes/s | 40,014, 53,156, 41,597 | 45,038, 38,221, 48,437 |
| RESP reads, 1,000/s | 1,907, 2,071, 1,962 | 1,663, 1,840, 2,061 |
| etcd reads, 1,000/s | 82.5, 90.9, 75.4 | 78.5, 79.4, 89.2 |
| Embedded skewed reads, 1,000/s, one at a time | 7,495, 8,749, 8,249 | 6,081, 5,605, 6,604 |
| The same, 16 at a time | 10,598, 12,597, 12,176 | 8,238, 7,178, 9,079 |

## Commit 25a0d0e

The host was disturbed. The runs waited for a processor for 5, 2 and 432 s at 9de40e7, and for 4, 370 and 58 s at 25a0d0e. So only the first run of 25a0d0e compares with the first two of 9de40e7.

| Measure | 9de40e7 | 25a0d0e |
|---|---|---|
| Publish-to-fleet p99, ms | 183, 165, 318 | 165, 314, 167 |
| Durable writes/s | 51,172, 50,176, 21,866 | 44,084, 42,312, 27,449 |
| RESP reads, 1,000/s | 1,979, 1,968, 1,252 | 2,047, 815, 1,469 |
| etcd reads, 1,000/s | 85.2, 84.7, 55.2 | 98.5, 23.2, 64.4 |
| Embedded skewed reads, 1,000/s, one at a time | 8,616, 6,749, 7,462 | 6,756, 4,114, 5,142 |
| The same, 16 at a time | 12,607, 9,029, 11,989 | 8,881, 5,071, 6,859 |

## Commit 0d2cf35

| Measure | 9de40e7 | 0d2cf35 |
|---|---|---|
| Publish-to-fleet p99, ms | 177, 165, 166 | 166, 165, 169 |
| Durable writes/s | 51,835, 55,247, 49,976 | 46,715, 45,278, 44,893 |
| RESP reads, 1,000/s | 1,955, 2,110, 2,023 | 1,899, 1,983, 2,124 |
| etcd reads, 1,000/s | 86.0, 92.6, 82.2 | 91.9, 83.2, 91.3 |
| Embedded skewed reads, 1,000/s, one at a time | 7,967, 9,139, 7,734 | 6,128, 6,251, 5,835 |
| The same, 16 at a time | 10,090, 12,356, 11,627 | 8,779, 8,670, 7,429 |

## Commit 56c9a4b

The first run of 9de40e7 waited 185 s for a processor, and the last of 56c9a4b 40 s.

| Measure | 9de40e7 | 56c9a4b |
|---|---|---|
| Publish-to-fleet p99, ms | 245, 165, 165 | 166, 167, 167 |
| Durable writes/s | 49,432, 48,196, 52,130 | 44,076, 46,251, 39,471 |
| RESP reads, 1,000/s | 1,891, 1,762, 2,008 | 1,774, 2,139, 1,838 |
| etcd reads, 1,000/s | 80.6, 76.3, 80.1 | 79.4, 87.8, 74.5 |
| Embedded skewed reads, 1,000/s, one at a time | 8,008, 7,825, 8,794 | 5,769, 5,403, 5,821 |
| The same, 16 at a time | 11,586, 10,842, 12,240 | 7,678, 7,494, 8,761 |

## Commit 87dfe0d

The runs of 9de40e7 waited 71, 69 and 56 s for a processor, and those of 87dfe0d 47, 6 and 17 s. So this comparison favours 87dfe0d, and does not replace the one above.

| Measure | 9de40e7 | 87dfe0d |
|---|---|---|
| Publish-to-fleet p99, ms | 207, 172, 168 | 172, 166, 166 |
| Durable writes/s | 51,042, 35,593, 35,376 | 44,508, 47,106, 40,960 |
| RESP reads, 1,000/s | 1,823, 1,834, 1,588 | 2,021, 1,932, 1,699 |
| etcd reads, 1,000/s | 79.0, 84.3, 68.2 | 92.1, 81.2, 85.9 |
| Embedded skewed reads, 1,000/s, one at a time | 8,038, 6,649, 6,673 | 6,345, 6,581, 6,153 |
| The same, 16 at a time | 12,021, 9,239, 9,475 | 8,323, 8,571, 7,970 |

## Commit fb98ebd

The second run of fb98ebd waited 48 s for a processor, and no other run over 15 s.

| Measure | 9de40e7 | fb98ebd |
|---|---|---|
| Publish-to-fleet p99, ms | 183, 164, 165 | 166, 167, 166 |
| Durable writes/s | 52,603, 50,921, 52,085 | 45,095, 40,977, 45,021 |
| RESP reads, 1,000/s | 2,036, 1,906, 2,047 | 2,017, 1,733, 2,111 |
| etcd reads, 1,000/s | 78.5, 76.9, 91.9 | 88.3, 78.8, 89.8 |
| Embedded skewed reads, 1,000/s, one at a time | 8,187, 8,318, 8,630 | 6,892, 5,611, 7,210 |
| The same, 16 at a time | 12,025, 11,445, 11,915 | 9,129, 7,248, 9,051 |

## Result

Latency and network reads did not change. Durable writes are 11 to 14% slower; which fix causes that was not measured. Embedded reads are a sixth to a third slower, because they verify more checksums.

The bugs' own entries have the costs that this benchmark does not show:

| Cost | Before | After |
|---|---|---|
| A fleet's peak of changes/s | 66,000 | 18,500 |
| `apply` of a million keys | 8.0 s | 9.8 s |
| A linearizable etcd read in `cache` mode at a connected site | Local | One or two round trips to the leader |
| [Pipelined Redis writes](bugs/redis/redis-writes-fail-only-in-pipeline.md) a second, one run each | 105,000; 126,000 on 300 keys | 75,000; 26,000 |
| A site that starts while there is no leader | Ready beside a running site | Not ready, unless it has `serve-stale-on-start` |
| A member change | | 250 ms longer |
| A vouch | | Waits for the whole download from a site that is ahead, and for [a majority's copies](bugs/restores/vouch-depends-on-its-leader.md) |
| [Reported staleness](bugs/consensus/unsigned-confirmations.md) at 1,000 simulated replicas | 931 ms | 985 ms |
