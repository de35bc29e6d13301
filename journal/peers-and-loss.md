# Elections at 20% loss, and latency against etcd, NATS and Valkey

Two targets had never been measured. Each figure here is from one run.

## Elections at 20% loss: met

Commit 32e3724 on 29 real hosts: five voters and 25 replicas in six regions, scaled down to 1M keys. The scenario was `steady`,
10 minutes with a replica killed every 10 s. Every path lost 20% in each direction, and the nodes measured 19.6%.

[The run](reports/loss-20.txt) passed with **no election**. The longest write gap was 114 ms. Publish-to-fleet was 170 ms at the
median, 242 at the p99 and 783 at most. A replica received 2.04 bytes per log byte. The goal of 30% was not tried.

## The peers: missed against Valkey

The target is a p99 half that of the best peer without loss, on small hosts. **These runs are from the local profile instead:**
one 32-core machine, five voters, 12 replicas in six regions, 40,000 keys and 3,000 changes/s, at commit a76167c. Other jobs used
the machine, so the table gives its CPU use. The runs did not alternate, and are too few and too noisy for a ratio.

    epilog-peers local --system SYSTEM --replicas 12 --loss 0 --startup-time 25s --scenario journal/reports/peers.yaml

Publish-to-fleet p50 / p99, in ms:

| System | TCP | No loss, 45 s | 5% loss, 30 s | Later than 3 s under loss | Machine CPU, % | Verdict |
|---|---|---|---|---|---|---|
| [Epilog](reports/peers-epilog.txt) | | 148 / **161** | 148 / **162** | 0 | 47-55 | Passed |
| [Valkey](reports/peers-valkey-reno.txt) | Reno | 122 / **126** | Not run | | 23 | Passed |
| [Valkey](reports/peers-valkey-bbr.txt) | BBR | 123 / 475 | 569 / 1,235 | 0 | 51-59 | Passed |
| [etcd](reports/peers-etcd-reno.txt) | Reno | 204 / 250 | Not run | | 94 | Passed |
| [etcd](reports/peers-etcd-bbr.txt) | BBR | 191 / 551 | 682 / 1,366 | 0 | 77-86 | Passed |
| [NATS](reports/peers-nats-first.txt) | BBR | Invalid | 1,192 / 2,913 | 0 | 33-56 | Void |
| [NATS](reports/peers-nats-second.txt), 10,000 keys | BBR | 205 / 568 | 1,484 / 4,540 | 4,166 | 84-91 | Failed |

- **Without loss, Valkey is faster than Epilog.** It acknowledges from one memory and waits for no majority. No system that
  commits on a majority can halve 126 ms here, because the floor is 125 ms. Epilog's p99 is below etcd's, but etcd ran on a
  nearly saturated machine.
- **A wrong conclusion, nearly drawn.** With BBR, Epilog's p99 is a third of the best peer's, which looks like the target met.
  But Valkey's median was already 123 ms, and its tail grew with the distance. With Reno the tail vanished. The likely cause is
  BBR's probe of the round trip, which shrinks the window for 200 ms every 10 s; no packet trace confirmed that, and the machine
  was also less busy in the Reno run. For those runs, the emulator was patched to set `net.ipv4.tcp_congestion_control` in each
  namespace, and the scenario was `fault-free:45s`. NATS was not repeated with Reno.
- **Under 5% loss, Valkey and etcd keep up** with BBR for the 30 s, with a p99 of 1.2 and 1.4 s against Epilog's 162 ms. **NATS is
  at the limit:** just within 3 s in one run, and beyond it in the other, on a nearly saturated machine.
- **The first NATS run is void through the setup's fault.** Three mirrors were over 20 s behind when the measurement began, and
  one still lacked initial keys. The second had fewer keys, 45 s to start and 20 s to warm up.

With 12 replicas, no peer's fan-out is tested: each etcd member serves a few watchers, and Valkey's tree has two levels.

## The peers again, at commit 39ab78b5

The same scenario and flags, with BBR throughout, twice. Two systems ran at a time, each on 16 cores in the first run and on 12 in the second.
Other jobs had the rest of the machine, and in the first run a simulator sweep at low priority shared those cores from the window with loss on. Each report has both runs.

| Publish-to-fleet p50 / p99, ms: first run; second | No loss | 5% loss | Verdicts |
|---|---|---|---|
| [Epilog](reports/peers-39ab78b5-epilog.txt) | 146 / 157; 146 / 157 | 149 / 163; 146 / 157 | Passed |
| [Valkey](reports/peers-39ab78b5-valkey.txt) | 123 / 500; 123 / 415 | 548 / 921; 570 / 1,067 | Passed |
| [etcd](reports/peers-39ab78b5-etcd.txt) | 184 / 564; 185 / 580 | 650 / 1,208; 617 / 1,119 | Passed |
| [NATS](reports/peers-39ab78b5-nats.txt), 10,000 keys | 198 / 604; 191 / 536 | 873 / 5,648; 654 / 1,315 | Failed, with one mirror over 3 s behind; void, since a mirror lacked initial keys |

At 5% loss Epilog's p99 is 5.7 and 6.8 times lower than the best other, against a target of 7.6, which is **missed**. Epilog's own figure has not changed; Valkey's was 1,235 ms before.
Against these runs of Valkey, a system at the floor of 125 ms would reach 7.4 and 8.5. The peers' tail without loss is BBR's, as above, so those columns compare nothing. The runs with Reno were not repeated.
