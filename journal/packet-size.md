# Packet size, and the cost of a bulk byte

## Problem

Every packet had at most 1,280 bytes. A relay forwards shards without decoding them, so one shard size must work on every path of a fleet. And a
transfer between two idle one-core hosts reached 14 MB/s, where plain UDP reached 18-19.

## Larger packets

| Option | Decision |
|---|---|
| A size for each path, as in QUIC | Rejected for datagrams: the voter that cuts a block cannot know the paths behind the relay. |
| IP fragmentation | Rejected: it needs ICMP, and firewalls drop fragments. |
| A setting | Rejected: a wrong value cuts a site off silently. |
| **One size, split in two where the path is unproven** | Kept. It also saves the groups that are in flight when a path shrinks. |

With 50 peers, regular probes would cost more wake-ups than large packets save. So each packet carries a one-byte count of the large packets
received, and probes are sent only when that count stands still. The packet counter shrank from 8 bytes to 4, which a session cannot exhaust.

The first version let any change of that count enable large packets. A test with traffic in one direction then lost 1.6 s twice: the answer to an
ordinary ping reported packets from before the path shrank. Now only the answer to a probe enables them.

A path with an MTU between the sizes, such as a tunnel's 1,420, takes two packets for each full datagram, and so about twice the loss.

### A count is not enough

A count of large packets was wrong when a path shrank to a size between the two. Shards have many sizes, so those that still fitted kept
confirming the ones that did not, and a site stayed 35 s stale. The test had sent one size only.

| Option | Decision |
|---|---|
| Probe every link that is in use, and ignore the feedback | Rejected by arithmetic: two more packets a second for each of about 50 peers. |
| Count only packets of the full size | Rejected: shards seldom have it, so this is the first option. |
| **The feedback is the largest size received, and confirms no larger one** | Kept. With traffic in both directions at 5% loss, 3,000 datagrams of mixed sizes need under 70 other packets, pings included. |

The timeout fell from 1 s to 0.5 s and the unanswered probes from three to two, so that the fallback takes under 2 s at a round trip of 300 ms.
`TestMixedSizesFallBackFromEveryMTU` has 30 cases, of which the count failed 23.

## Roofline

Goodput on 200 Mbit/s at 5% loss is at most 22.4 MB/s. Real hosts, `experiments/bulk`, one run of 6 s for each cell, 5% loss. Their processors differ, so only
columns compare. Cells are MB/s, then CPU time per byte in ns for the process and for the whole host.

| Cumulative change | 20 ms: receiver | 20 ms: source | 220 ms: receiver | 220 ms: source | 4 sources at 220 ms: receiver |
|---|---|---|---|---|---|
| None | 15.7; 8.7, 46.0 | 9.3, 53.4 | 15.7; 9.0, 49.5 | 8.2, 46.6 | 15.4; 8.5, 50.6 |
| 1,500-byte packets | 16.4; 8.3, 40.5 | 9.6, 49.8 | 17.1; 9.1, 45.2 | 9.1, 47.3 | 15.7; 8.7, 50.1 |
| Reused group buffers | 16.4; 8.2, 43.2 | 8.7, 50.8 | 15.7; 9.4, 46.4 | 9.5, 48.9 | 16.1; 7.8, 47.7 |
| Segmentation offload despite loss | 17.8; 8.3, 44.7 | 7.3, 46.0 | 17.1; 9.2, 48.4 | 6.9, 40.1 | 17.1; 7.8, 46.8 |

Three other receivers, all at 20 ms; the last has four sources:

| | First | Second | Third |
|---|---|---|---|
| As above | 17.1; 9.9, 45.5 | 17.5; 7.5, 33.9 | 16.8; 9.3, 57.1 |
| **2 ms of timer slack** | **18.2; 9.2, 44.8** | **17.5; 7.4, 34.8** | **17.8; 8.4, 54.6** |
| And reading every 2 ms (not kept) | 17.8; 7.0, 42.0 | 18.5; 4.8, 31.1 | 18.9; 7.4, 51.0 |

**Four fifths of the cost is outside the process,** in the hosts' user-space tunnel and kernel: about 37 ns for each byte, which alone limits a core to
27 MB/s. The process needs 7-9 ns, including its system calls, so a free transport would gain at most a quarter. The transfer is now within about 5% of the 18-19 MB/s that plain UDP
reached with the smaller packets.

I expected 19% from packets that are 19% larger. The gain was 2-9%, so the tunnel charges mostly by the byte. Reusing buffers halves a receiver's allocation
and removes a source's, but its effect is within the noise here; it is kept because a replica's collector has more to scan than this program's. Acknowledgements
are one packet in 48 and were left alone. So was the start: at 220 ms the first three seconds carried 1, 6-9.5 and 7-16.5 MB.

Offload was off on lossy paths because a filter on the sending host drops a whole buffer, which defeats parity. Bulk data has no parity to defeat.
