# Sessions and reliable messages over UDP

## Problem

At 5% loss, TCP and QUIC could not carry the log (`experiments/transport`), so gossip uses datagrams. Those need
authentication and encryption for up to 10,000 mostly idle peers. Raft and forwarded writes need reliability without a
retransmission in their tail latency.

## Choices

The alternatives were weighed on paper, not built.

| Question | Choice | Rejected |
|---|---|---|
| Handshake | TLS 1.3 from `crypto/tls`, driven through `tls.QUICConn`. With Ed25519 and X25519 each flight is one packet. | quic-go datagrams are subject to its loss-based congestion control and cost goroutines per connection. Noise needs our own binding of keys to certificates. The hybrid post-quantum key share needs handshake fragmentation. |
| Owner of reliable state | A link that outlives its sessions, named by two random IDs. Simultaneous opens, rekeying, certificate rotation and forged restart hints all become "one more session". | State per session needs a tie-break, a key ratchet and a reset token, and fails calls when a certificate rotates. |
| Unit of coding | A group of whatever small messages are queued, so parity overhead falls as load rises | Coding each message sends every small one four times at 5% loss. |
| Receive memory | A large message starts at once and is paused if there is no room | Asking first adds a round trip to every snapshot chunk. |
| Segmentation offload | Only on paths with under 0.5% loss | A queue or filter on the sending host drops an offloaded buffer whole, which would lose all shards of a group together. |

## Measurements

Emulated network, 100,000 messages of 100 and 2,100 bytes sent one at a time:

| Loss | Waited for a retransmission | Packets per message (1.5 carry data) |
|---|---|---|
| 5% | 4 | 4.6 |
| 20% | 4 | 7.6 |

`go test ./internal/transport/... ./internal/auth -run '^$' -bench . -cpu 4` on loopback, both ends in one process, on a
shared 32-core AMD EPYC virtual machine. One run each. The first column is from the first complete version.

| Benchmark | Load average 7 | Load average 88 |
|---|---|---|
| 200-byte calls, 256 callers | 95,000/s | 75,000/s |
| 200-byte call, one caller | 109 µs | 105 µs |
| 200-byte messages | 551,000/s | 364,000/s |
| 16 MiB messages | 363 MB/s | 202 MB/s |
| 1 MiB echo calls, both directions summed | 455 MB/s | 259 MB/s |
| One 300 MiB echo call in a new process, both directions summed | 74 MB/s | 153 MB/s |
| CallBulk, 2 MiB chunks | 337 MB/s | 174 MB/s |
| Sending 1, 4 and 32 datagrams, per datagram; no allocation | 8.5, 3.1, 1.1 µs | 9.6, 3.4, 1.3 µs |
| Handshake, both sides | | 1.0 ms |
| Block signature check | | 72 µs |
| Idle link after datagrams; after a call | | 2.8 KB; 4.7 KB |

Two later runs of the 256-caller benchmark gave 104,000 and 106,000 calls/s on 4 cores, and 30,000 and 32,000 on one.

`BenchmarkRelayLoad` sends 3,550 packets/s in bursts of five to four receivers. All five endpoints together used
0.15-0.16 core on the loaded host. Half of the profile is system calls and futex wake-ups, and 8% is AES-GCM, so the
number of bursts matters more than the number of bytes.

Large payloads are copied three times (into a group, into a decoder, into the result). Pooling those buffers is the next
gain. The portable socket is tested on Linux and only compiled for macOS.
