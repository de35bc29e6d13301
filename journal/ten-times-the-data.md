# Ten times the data

    go test ./test/scale -v -run LargeState -timeout 1h -keys 40000000

One voter and one replica import keys of 16 bytes with values of 100, in random order, at the limits of `epilog dev`. Nothing
grows clearly faster than the data. Each cell is the voter, then the replica, from one run on a 32-core machine. The idle 40M
run reached its time limit while it waited for the checkpoints, so it was repeated on a machine with a load average of 14 to 43.

| | 4M keys, idle | 40M, idle | 40M, busy |
|---|---|---|---|
| Import | 22 s | 200 s | 200 s |
| Peak anonymous memory during the import | 586, 569 MiB | 2,365, 2,212 MiB | 2,353, 2,179 MiB |
| Restart after a kill at the end of the import | 1.5, 2.0 s | 14.0, 15.2 s | 9.6, 18.0 s |
| Checkpoint size | 579 MiB | | 5,808 MiB |
| Checkpoint time, paced | 7.8, 13.4 s | | 90, 145 s |
| Restart after the checkpoint | 0.27, 0.25 s | | 0.35, 0.41 s |
| Anonymous memory then | 75, 18 MiB | | 97, 23 MiB |
| CPU for an HTTP read of 100 random keys, just after that restart | 0.52, 0.57 ms | | 2.36, 2.35 ms |

Both nodes together used at most 19 GiB of disk. The busy machine inflates the last column: an earlier 4M run there took 11.0 and
15.8 s for its checkpoints and 1.2 ms for a read. Reads include the page faults of a new process.

During an import a replica's memory is several times its usual size, because the leader delays stagings only when the delta
has three times the size that asks for a checkpoint.

## Cache misses in a large layer

Sorting new keys was the largest item of an import's profile, 19%, and reading layers for the checkpoint another 11%. Both
waited for one cache miss at a time. `BenchmarkSortAndScan` has 3M keys; old and new ran together, three times each, on the busy machine.

| Change | Before, ns per key | After |
|---|---|---|
| Sort: 32 binary searches advance in lockstep and prefetch | 6,226-6,337 | 3,072-3,262 |
| Scan: prefetch the key, version and value of later items | 2,009-2,063 | 849-1,048 |

## Requests past the limits

`TestOversizedRequestsAreRefusedInBoundedMemory` caps the server's data segment at 1.5 GiB and sends two requests at once that do
not state their length. One that states too large a length is refused before its body is read.

| Request | Both refused after | Peak anonymous memory so far |
|---|---|---|
| Key of 4 KiB and a byte | under 0.01 s | 11 MiB |
| Value of 4 GiB | 0.12 s | 81 MiB |
| Transaction with one JSON string of 4 GiB | 1.6 s | 578 MiB |
| 1,000,001 operations | 1.6 s | 722 MiB |
| Transaction of 4 GiB in values of 1 MiB | 1.2 s | 722 MiB |

One JSON string is expensive because a legal 16 MiB value may take 96 MiB of escapes, and the decoder doubles its buffer.
