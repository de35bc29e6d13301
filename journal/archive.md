# An archive of blocks and checkpoints

## Problem

A node forgets an ordinary write after 10 minutes, so nobody could say who had blocked an address the day before, and a restore could return only to the last backup.
An archive must restore exactly, survive its own crash and a second archiver, and answer for one key over a day of the rated load in 5 s. That day has 259 million changes.
Only the chosen options were built. The figures of the others are estimates.

## What a checkpoint is

| Option | Result |
|---|---|
| A backup file, as first planned | A backup has an index, but no block position and no open stagings. The log after it may commit a staging whose fragments precede it. The format would need both, and the store a second way to import them. |
| The archiver runs a follower's store and takes backups from it | The same format change, and a disk as large as a node's |
| The nodes' certified checkpoint, with its chunks | Chosen. The installer and `Apply` take it unchanged, and the replay compares each later checkpoint with the voters' certificate. The backup file is written only at the end, so the restore needed no change. |

Consecutive checkpoints share most chunks, which could be stored once by hash. Deleting shared chunks would race with a second archiver's upload, so each checkpoint is one object. One is due when the
log since the last has its size, which bounds the cost at twice the log.

A checkpoint is named by the time of its certificate. The first design used the manifest's. The first state after a restore has its backup's old time, so the retention would have taken it for
an old checkpoint, and deleted the earlier history while that was still inside the retention.

## Two archivers

| Option | Result |
|---|---|
| A lease object | It needs clocks and conditional writes, and a paused holder still writes. |
| A conditional put for each segment | A server that ignores `If-None-Match` would silently overwrite. |
| Immutable objects, named by content | Chosen. Readers must tolerate overlap. Segments end by the log's clock, so equal archivers write equal objects. |

## Finding a key

| Option | Read for a day, 17,280 segments |
|---|---|
| Scan the log | All of it, up to 70 GB |
| A Bloom filter in each segment | 17,280 requests and 320 MB, and about 170 false segments |
| Compact the log into files sorted by key | Few requests, but every value is stored twice, and staged transactions must be assembled across restarts |
| Hash-to-page tables, merged 32 to 1 twice | Chosen. Two requests for each of 17 large indexes, at most 62 smaller tables, and one page for each change |

The tables do not resolve staged transactions. They record where fragments and commits are, and the query joins them. That keeps each segment independent of the one before, so a restarted archiver reads one header.

### The size of a page

Pages first ended only at 128 KiB. With the benchmark's short values one held about 14,000 changes, and a profile of a busy key's query was 89% decoding. They now also end at 2,048 changes.
Both archives hold the same day, in SeaweedFS on loopback. Each range is three runs. The machine was shared and the two series were 15 minutes apart, so the bytes are the firmer comparison:
the absent key reads no page, and its time fell too.

| Changes of the key | 128 KiB | With 30 ms for each request | 128 KiB or 2,048 changes | With 30 ms for each request |
|---|---|---|---|---|
| None | 5.2 MB, 0.29 to 0.35 s | 0.46 to 0.52 s | 5.9 MB, 0.11 to 0.18 s | 0.38 to 0.44 s |
| 24 | 7.9 MB, 0.38 to 0.44 s | 0.58 to 0.63 s | 6.5 MB, 0.14 to 0.17 s | 0.43 to 0.53 s |
| 2,294 | 252 MB, 3.8 to 4.4 s | 3.6 to 6.4 s | 56 MB, 1.0 to 1.3 s | 3.1 to 3.4 s |

A query needs seven dependent round trips: four listings, a header, a bucket and a page. At 30 ms that is 0.21 s. With 32 requests at a time, the 2,396 of the busy key need 2.2 s.

## The S3 library

Stripped test programs with `net/http` and zstd, which make the same four calls:

| Library | Size | Package initialization |
|---|---|---|
| None | 6.2 MB | 0.9 ms |
| minio-go 7.4.1 | 8.5 MB | 2.4 ms |
| aws-sdk-go-v2, its S3 client without the loader of credentials | 9.4 MB | 2.2 ms |

The AWS loader could not be measured, because one of its modules was not available. minio-go has credentials and multipart uploads within its size. The unstripped `epilog` grew from 53.1 to 57.7 MB.
Three alternating medians of `epilog version` on a busy machine were 76, 88 and 83 ms before, and 82, 81 and 80 ms after.

The endpoint has no default and instance metadata is never asked, so no missing variable can send the data, or a test, to a server that nobody named.

## Trials

Three voters and a replica took about 1,000 puts/s and a publication of 60,000 keys every 3 s. Two archivers wrote to one directory while one was killed repeatedly, and each voter was paused for 7 s.
At ten times, the state rebuilt from the archive equalled a backup of that instant in every item of both key spaces. With a replica that had just installed a snapshot as the only endpoint, the archiver recorded a gap,
stored a checkpoint 0.5 s later, and the next state was exact again.

That run showed a wrong guess. The archiver left a node whose status was behind the archive, but a node's log has a block slightly before its head does. So it moved to and fro during large commits. It now leaves
only a node that is stale or has sent no block for 3 s.

A later trial followed the manual's repair, and deleted a damaged segment. That showed a second wrong guess, that only the archiver creates gaps and so each has a `gap` object. The archiver
stored no checkpoint and reported no failure, and `--at latest` silently returned the state before the deleted segment. A restore now refuses that. The archiver plans the same replay as a restore,
which reads only headers, and stores a checkpoint if that fails. Damage inside a page, and a deleted segment that an index still names, showed only in a query or a rehearsal, until [the check read those too](bugs/archive/damage-shows-only-at-a-query.md).
