# Compressing values at rest

**Problem.** The reference data is 3 GB. On hosts with 4 GiB it barely fits in the page cache, so reads wait for the disk, and
each snapshot is compressed again by its source and rebuilt by its receiver. A stored value has to be readable alone, in well under
the 1.3 µs that 6M hits/s on 8 cores leave, and every node has to produce the same bytes.

## Codecs

Commit 68615e1 has the token codec, and zstd with a 64 KiB dictionary from the library's builder, in `experiments/codecs`. Commit
5b0e246 removes zstd. It was measured there on single values, and never wired into the store.

Real text is the JSON and YAML files of a Go module cache, Go's source and Debian's CA certificates, cut at line ends into values
of about 600 bytes, without duplicates. Each table is trained on other values than it is measured on. A read is the checksum and
decoding of a random value. Times are CPU time, the range of two runs on a shared machine with a load of 30 to 80; alone in the cache, a
reference value decodes in 0.2 µs and encodes in 2.7 µs. No slow core was measured. Expect about twice these times there.

| Ratio | **Tokens and copies** | zstd, fastest | zstd, better | zstd frames of 256 KiB, as snapshots were sent |
|---|---|---|---|---|
| Reference | **5.26** | 3.39 | 3.65 | 4.62 |
| JSON | **3.85** | 3.25 | 3.59 | 6.89 |
| YAML | **4.32** | 3.18 | 3.46 | 5.75 |
| Go source | 2.75 | 2.60 | **2.79** | 4.09 |
| Certificates | 1.32 | 1.49 | **1.56** | 1.73 |
| Values of 10 bytes | **5.10** | No dictionary could be built | | 4.33 |
| Random bytes | 1.00 | 1.00 | 1.00 | 1.00 |

| Read; encode, µs | Uncompressed | **Tokens and copies** | zstd, fastest | zstd, better |
|---|---|---|---|---|
| Reference | 0.8 | 0.8; 4.1-4.6 | 2.2-2.8; 8-9 | 2.0-2.2; 24-27 |
| JSON | 0.2-0.6 | 0.9; 7-8 | 1.9-2.0; 16-17 | 1.9-2.0; 35-40 |
| Go source | 0.9-1.2 | 1.7-2.0; 6 | 3.1; 13 | 2.4-2.6; 33-34 |
| Random bytes | 1.0 | 0.9-1.0; 2.9 | 0.4-0.8; 2.4 | 0.6-0.8; 38-43 |

The library lost on things that users would notice. A read alone takes longer than the budget. Its decoder has state, so a lookup
would need a pool. Its encoder's output is not specified, so an upgrade of the library could make a mixed fleet report each other's
checkpoints as damage. An earlier trial with the zstd program's own trainer reached 3.9 on the reference data and 3.2 on other real text, so
the library's builder understates zstd somewhat.

**The cost is the snapshot of real text.** Neighbouring values resemble each other, which a frame exploits and a single value cannot.
By the first table such snapshots are 30% to 80% larger than before. Consecutive pieces of one file flatter the frames, and
real keys may be less alike. The reference snapshot is about 700 MB just after compaction and 736 MB with three patches on each
shard, against 770 MB. Neither end spends CPU on it any more. A table for each key range might narrow the gap, and was not built.

## What each part gains

Ratios with one thing changed, from an earlier version of the corpus.

| Variant | Reference | JSON | YAML | Go source |
|---|---|---|---|---|
| **Tokens of up to 32 bytes, copies that gain 8** | 5.31 | 4.30 | 4.14 | 2.75 |
| Tokens of up to 16 bytes | 4.57 | 4.03 | 3.95 | 2.73 |
| No copies | 5.26 | 3.93 | 3.63 | 2.29 |
| Copies that gain 4; 24 | 5.26; 5.26 | 4.35; 4.08 | 4.12; 3.98 | 2.81; 2.51 |
| 14 training rounds (kept); 48, instead of 24 | 5.35; 5.32 | 4.29; 4.31 | 4.10; 4.16 | 2.75; 2.75 |

| Bytes per reference item | Format 1 | Now |
|---|---|---|
| Value | 711 | 133 |
| Key, with the same table | 40 | 11 |
| Header, offsets and buckets, and a share of the embedded table | 35 | about 22 |

**Wrong guess: that held-out samples prove a table.** The store's benchmark had 174 bytes per value where the experiment had 133.
Its samples all began with `{"version":1,"rules":[` and its data with version 0. Training had kept that phrase as one token and dropped
its parts, so one different byte cost 22 codes. Real data drifts in just this way. Samples are now cut at random in each round:

| Longest piece | Same version | Another version |
|---|---|---|
| Uncut | 133 | 167 |
| 4,096 | 133 | 149 |
| **1,024** | 133 | 141 |
| 256 | 140 | 149 |

A decoder with unsafe pointers and no bounds checks took 187 ns against 195, and was dropped.

## Who owns the table

| Option | Verdict |
|---|---|
| Each chunk trains its own | Training takes a second per chunk, each compaction encodes every value again, and reads would share no table in the cache. Not built |
| Every node trains at checkpoints | Makes the trainer part of the format. The fix above would then have needed a new format. Not built |
| **The leader trains one and logs it** | Kept. Only the encoder is frozen |
| Chunks name the table, and the store keeps table files | Another kind of file for snapshots, repair and retention. Embedding it costs 1.3% of a base chunk, and patches omit it |
