# A scoped follower keeps the cluster's positions

## The problem

A shop on 20 Mbit/s had to take all 3 GB, and every partner's disk held every customer's data. A follower with some prefixes had to
keep the four promises for them, receive nothing else, and never answer "not found" for a key that it merely lacks.

## Options

These were weighed on paper. Only the last of each group was built.

| Question | Option | Verdict |
|---|---|---|
| The log | Feed it from a watch, and let the follower seal its own blocks | Two numberings. Staleness, failover and the check for divergence all compare positions, and would each need a mapping. A watch also omits restatements. |
| | A filtered block with the original header and hash | Those three needed no change. The hash is stated, not computed, so `block.Parse` must refuse the format. |
| Large transactions | Send the selected operations at the commit | It needs no state, but the stream would stall for up to 256 MiB, with an emergency block behind it. |
| | Filter each fragment | A value's first parts come before its key, so they are withheld, and a resumed stream reads the log backward for them. |
| Where the scope is stored | A file, or a system record | A crash between it and the data, or a damaged chunk, could make a part pass for everything. |
| | The manifest | One commit point. Each view carries its own, so a read checks the state that answers it. |
| Widening | Fetch only the new prefixes | Less traffic, but the fetched part and the live log must be joined at one index. |
| | A whole snapshot | One path for a first start, a new scope, damage, a restore and a trimmed log. The follower is stale while it loads. |

## Measurements

The benchmark's 4 million keys and 3 GB, one voter and one replica as the upstream, on loopback and four shared cores. The scope was
eight prefixes of 10,000 keys. The load was 240,000 puts of uniformly chosen keys in about 80 s. Each column is one run, with three cold starts.

| | Without a table | With its own table | Target |
|---|---|---|---|
| From an empty directory to the first answer | 0.96 to 1.17 s | 1.36 to 1.41 s | 3 s |
| Bytes of that start | 12.9 MB | 13.0 MB | |
| Bytes under load, polls included; the replica's | 2.33 MB; 91.1 MB | 1.70 MB; 69.9 MB | A twentieth |
| Chunks | 57.8 MB | 12.6 MB | |
| Resident memory after the load and a scan of every key | 115 MB | 76 MB | 100 MB |
| Peak resident memory | 115 MB | 131 MB | |

Training begins after the follower is ready, so the slower starts of the second run were probably the other work on that host. In
that run the voter sealed fewer blocks, which lowers both byte counts.

## Compressing the snapshot as it arrives

`experiments/followers -scoped` loads 80,000 keys, starts an empty follower under the rated load, and reads its peak after 20 s and a scan. Its data was on a tmpfs,
and 29 MB of each figure is the program's own pages. Each row is one run on three cores of a busy machine.

| | Time to ready | Resident then | Peak |
|---|---|---|---|
| Import uncompressed, train afterwards | 1.03 s | 109 MB | 136 MB |
| Train on the first 4 MiB, and compress the import | 1.80 s | 73 MB | 117 MB |
| That, and a quarter of the sample for the later training | 1.93 s | 71 MB | 93 MB |

The last meets both targets, and gives up the goal of 1 s for the start. The first table leaves 21 MB of chunks and the second 13 MB, and both are mapped for a while.
A sample of the whole scope from the upstream would save that rewrite, but needs a silent scan before the snapshot. It was not built.

## Wrong guesses

- **A scope is small enough to store uncompressed.** The cluster's table cannot be sent, since it quotes other keys. The first column missed
  the target for that reason. The follower now trains its own, which took effect 13 s after the start. Until then both copies were mapped,
  so the peak was still over 100 MB. I assumed that training before the import needs a sample of the whole scope, but its first items do.
- **A follower needs only a guard's flags, and can refuse to list guards.** `epilog put` lists them to spell its key, and failed. A follower now has the
  guards of its prefixes, which any token for those may read.
