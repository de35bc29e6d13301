# A follower's stream under packet loss

## The problem

Followers had fallen 12 s behind at 5% loss, on an overloaded machine. The scenarios were then relaxed: half the load, and loss in only two of them.
With the full load and loss everywhere, four of 21 runs failed because of a slow stream: `lagging-upstream`, `random-followers` and
`lossy-upstream-failover` twice. Each time the full follower at the end of a chain was 2 to over 3 s behind, while its upstream was current.

## The cause

`ss -ti` at the upstream, every 0.4 s, showed that BBR was in use and that no buffer limited it. The log there is about 80 kB/s, with a burst of about 400 kB every few seconds.
Between bursts BBR's estimate fell from 6 Mbit/s or more to between 0.2 and 0.5, in samples without the mark `app_limited`. It then took 3 to 4 s to return, with data
waiting in the socket throughout. Linux withholds that mark while a lost packet awaits its retransmission, which fits, but was not traced in the kernel.
An emulator that runs late makes it worse, since BBR sizes its window by the shortest round trip.

## Options

`experiments/lossystream` sends 80 kB/s and a burst of 500 kB every 2 s, at 5% loss and 20 ms with up to 15 ms of jitter each way. Four streams of each
variant ran side by side for 25 s, on three cores of a busy machine.

| Variant | p99 of the delay, each stream | Verdict |
|---|---|---|
| BBR as it is | 1.28, 1.35, 1.41, 1.61 s | |
| Socket buffers of 2 MiB | 1.00, 1.17, 1.18, 1.25 s | A small gain for memory outside the budget |
| Four connections in turn, with the bursts on one | 1.82, 1.95, 2.17, 4.02 s | Each has less traffic between bursts, so its estimate is lower |
| **Select Reno and then BBR again when 16 KiB wait in the socket** | 0.31, 0.34, 0.35, 0.38 s | Kept |

On a link of 5 Mbit/s that the bursts really fill, two streams each had a p99 of 1.39 and 1.40 s without restarts, and 1.38 and 1.42 s with them.
The cost is one system call every 100 ms for each distant follower. Its effect on other traffic in the queue of such a link was not measured.

Reconnecting to the only upstream would also restart BBR, but only after the follower has been late for a second, and it discards the data in flight. That was not built.

## Wrong guesses

- **BBR is not selected.** It was, and it was also that kernel's default.
- **A steady stream reproduces it.** At 150 to 600 kB/s without bursts, the p99 was under 0.35 s in all but one of 60 single connections.
- **The follower's reconnections caused it.** A congested follower did leave its only upstream as "behind another", because it compared an old status in the stream
  with a new poll of the same node. That is fixed, but the logs of the three failed runs that were kept show no such reconnection.
