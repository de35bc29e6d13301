# Catch-up: serving with spare capacity

## Problem

In the full fleet, 300 emptied replicas needed a median of 309 s, and 65 were still down after 444 s. Their cores were 2% idle,
partly from serving each other, while the 600 healthy replicas were 51% idle. [The earlier design](catch-up-mass-rejoin.md)
came from a model without CPU. It let each chunk enter a region three times, and made the receivers do all other sending. Later
fixes were exemptions from that rule: for short gaps, for small regions, and a quota on top.

## The rule

A source's rate follows its host's idle CPU, and a receiver with none offers nothing. The receiver fills a window from whoever
offers capacity, nearest first. That replaced the rendezvous hash and its doubling, both exemptions, the snapshot quota,
redirects, the compressed cache, the compression duty cycle, the pipeline depths and the mixing of checkpoints.

## Flow model

The model now has CPU: 15 MB per core second to send or to receive, 20 MB to replay, 0.42 cores for a current replica's own
work and 0.25 for a receiver's, and hosts that differ by up to 30%. The figures come from [one-core hosts](catch-up-one-core.md).
It has 900 replicas, of which 300 need 750 MB. The slowest receiver's CPU alone needs 117 s. One seed per cell; the time is that
of the last receiver, with the copies that entered each region.

| Receivers serve each other | Open links | 1 Gbit/s into a region | 200 Mbit/s |
|---|---|---|---|
| Never | 130 s; 145 | 954 s; 124 | about 90 minutes, by arithmetic |
| Always | 160 s; 16 | 189 s; 6.6 | 281 s; 5.6 |
| With idle CPU, first version | 142 s; 118 | 239 s; 29 | 321 s; 7.9 |
| **With idle CPU** | **131 s; 104** | **201 s; 25** | **285 s; 6.9** |

No current replica had under a tenth of a core idle. With the default and open links, the last receiver took 134 s while the
busiest sources were killed, 135 s while receivers crashed, and 164 s with a fifth of the sources corrupt and a fifth at 2 Mbit/s.
On eight-core hosts it took 45 s, and each region imported 7.6 copies.

The cost is traffic between regions: small hosts with open links import about 100 copies, where the old rule imported 3.

Two changes separate the last two rows. They were measured with 40 receivers:

| Version | Open links | 200 Mbit/s |
|---|---|---|
| First: a receiver counts as downloading if the last 250 ms brought it a response | 53.1 s | 99 s |
| Its rate is averaged over 2 s. Half of the samples had held no whole chunk, so busy receivers kept offering. | 48.5 s | 99 s |
| Also, it serves from a tenth of a core idle instead of a quarter: chosen | 49.7 s | 87 s |
| From any idle time | 53.0 s | 79 s |

## Roofline of a receiver

On one shared 2.6 GHz EPYC machine under heavy load, over loopback, with 262 MB of chunks. The roofline is each operation alone.
The last column is from a CPU profile of the real receiver, with 10 ms samples.

| ns per byte | Roofline | Measured |
|---|---|---|
| Writing the file: one copy into new pages | 2.45 | 2.1 |
| SHA-256 | 0.68 | 1.4 |
| Receiving: system call, AES-GCM, one copy | about 0.6 | 0.9 |
| Sum | 3.7, or 10 cycles | 4.4, or 11 cycles |

So the receiver's own work is within a fifth of its roofline, and takes about 3 s for a snapshot. It no longer decompresses a
chunk, rebuilds it, writes a second copy for its neighbors, or syncs each file. On the one-core hosts a plain bulk transfer
costs about 50 ns per byte, mostly in their tunnel. That sets the time, and only fewer bytes and less sending can lower it.

For the log, a response needs one signature check instead of one per block. At 45 µs each, that was 2 ms per second of log at 50
blocks a second, and 9 ms at 200. [We had rejected this](catch-up-transfer.md), because a bad source can plant signatures
that other peers reject. The harm is limited to peers asking elsewhere, and the data is still covered. A piece that follows the
store's head is applied at once, without being written to the spool and hashed again.

## A slow link

A replica with a quarter of its live traffic to spare never recovered from a 10 s outage. There were three causes.

| Step | 20 Mbit/s link, real processes, 13 Mbit/s of log | Virtual time, 15 s outage, link slower than configured; floor about 62 s |
|---|---|---|
| Halve the window when live blocks are late or have a gap | 57 s once; over 70 s in most runs | 84 s and 89 s; three runs over 90 s, with twice the bytes |
| Gossip waits for its own link's queue before it pulls | one of two runs recovered, in 45 s | included above |
| Detect the lag from the sources' heads, and cancel transfers | not run | none of six within 90 s |
| Also wait for the live log before the first transfer | not run | one of six |
| **Also tell the sources a rate** | **48, 52 and 61 s** | **66 to 76 s in six runs** |

- **Gossip's pulls used the spare bandwidth,** even before the outage: 1.45 bytes per log byte instead of 1.18. It pulled shards that
  were waiting in the link's queue.
- **Watching live blocks is blind when it matters.** One lost block holds back all later ones, so nothing arrives that could be late.
  The sources' offers show the lag without any block.
- **We guessed that one transfer is harmless,** since the transport yields. But a transfer that starts while the queue is full takes
  that queue for the path's delay. It then held half of the link for seconds, gossip jumped, and the gap grew by another
  10 s of log. No window is small enough, so the request now carries a rate.

We also compared a slow source with the best rate ever measured. After the link had filled, that made every source look slow, and
nearly complete transfers were cancelled. It is now compared only with sources that delivered while it did not.

A download that is slower than compaction would chase checkpoints for ever, now that a snapshot has one manifest. So a source keeps
the checkpoint for which it is polled.

## Real processes on one machine

5% loss, the reference round trips, and a load average of 80 to 200 from other work. One run each, with the history checker.

| Case | Result |
|---|---|
| Six of 18 replicas emptied, 600,000 keys; the leader and the busy sources killed | [Current after 12.5 s](reports/catch-up-under-kills.txt), for 98 MB; passed |
| The same with incompressible values and 1,000 changes/s | [32.1 s](reports/catch-up-incompressible.txt), for 430 MB; passed |
| Four of 24 replicas restarted after 20 s, 400,000 keys | 2.2 s at the median and 2.4 s at most; passed |
| Full data, one replica that kept its data, after ten real minutes | [8.9 s](reports/catch-up-ten-minutes.txt), for 133 MB instead of about 360 MB of log; passed |
| Full data, a replica and a voter that kept theirs. Forty minutes were [emulated](reports/catch-up-long-outage.yaml) by ten at four times the load. | [29 s and 38 s](reports/catch-up-long-outage.txt), for 507 MB each; passed |
| In the same run, a replica that missed a quarter of that | 23 s, for 293 MB |

The emulation overstates the bytes: the request records and the log after the checkpoint grow with the rate of writes too.

## One-core hosts

One run of the small-hosts profile, before the rate in requests was added: 22 of 67 replicas emptied, 745 MB each. No answer was
wrong. The run failed in its later overload windows.

| | Release | Now |
|---|---|---|
| Median current | 207 s | 102 s |
| Last | over 300 s | 178 s; the other 21 within 121 s |
| Local read p99 in that window | | 6.9 ms |
| Restart after 20 s, median | 6.2 s | 3.3 s |

The last host lost 42-65% of its core to steal time for a minute, and fetched 1-2 MB/s meanwhile.

## Not solved

- Most receivers were still 10-20% idle, and a source that we sampled about 38%. A receiver with that much idle time serves its
  neighbors. So the 16 MiB window or the ten distant sources may be the limit, not CPU. Larger ones were not tried.
- If a replica trails a rewrite of every chunk for longer than its peers keep checkpoints, nobody has its damaged chunk, and it
  fetches the whole snapshot. We saw that with 10 s of retention.
