# Pacing by spare CPU, and blocks that lag does not split

## Problem

On 901 hosts, one-key writes beside a rule set had a p99 of 1.7 to 3.1 s, and bursts reached 4.7 s. [The controller](admission-feedback.md) had three faults.

- It started at 3.5 times the rated load, above the slowest host's capacity, and feedback takes half a second.
- It could not go below 2, and a burst of 30,000 small changes/s costs 1.8.
- A block ended at 10 ms of the estimated capacity. So lag made more blocks, each with a signature and parity, and every fragment had its own.

## Design

[The design page](../docs/design/admission.md) has the rules. Reports carry the least sustained spare CPU. The recent sample was not used: it covers
250 ms, and its minimum over hundreds of hosts would be zero nearly always.

At 900 hosts even the sustained minimum is often zero. So spare CPU only decides how far **above** a safe base the limits start. A write limit that
followed it down would refuse nine tenths of a burst because of a host that might still keep up. Only a queue goes below the base.

The fixed first estimate, its decay, the bound on growth and the relative margin are gone. The reporter no longer wakes for each block.

## On real hosts

Five voters and 66 one-core replicas, 1M keys, 5% loss. Sixteen hosts lose 60% of their core for 8 s at a time, so that in the "stolen" windows some host nearly
always does. The runs were consecutive on the same hosts, one each. Cells are the publish-to-fleet p99 in ms, and the share accepted or the slowest rule set.

| | Build | Rule set | Burst | Incompressible | Stolen: rule set | Burst | Incompressible | Ten times the load | Later than 3 s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Unsplit blocks, old controller | 865; 3.2 s | 519; 100% | 842; 69% | 4,047; 6.6 s | 6,502; 100% | 5,190; 62% | 8,750; 20% | 155,095 |
| 2 | **Spare CPU, and no floor of 2** | 418; 3.4 s | 370; 100% | 438; 64% | 3,182; 6.7 s | 2,916; 64% | 2,350; 43% | 4,342; 13% | 12,405 |
| 3 | 0.4 cores in reserve, not 0.2; **also slow hosts fed by peers, and store changes** | 499; 4.2 s | 520; 99% | 562; 47% | 855; 4.0 s | 745; 96% | 984; 51% | 1,075; 18% | 0 |
| 4 | As 3, with blocks of up to 60 ms while a site lags. Not kept | 404; 4.0 s | 368; 100% | 622; 56% | 1,045; 4.2 s | 688; 96% | 1,459; 52% | 1,172; 16% | 0 |

- Rows 1 and 2 differ only in the controller. It halved most tails. It could not keep the promise alone, because a host that lost its core fell 2.6 s behind at the rated load.
- In row 2 the leader's trace showed queues of 130 to 220 ms while it staged at 2.2, with 0.35 cores still spare. A mean over seconds hides a relay's bursts, so the reserve doubled.
  The least spare CPU fell by 0.13 cores for each rated load.
- Row 3 does not show that reserve by itself. Outside the stolen windows, its stalls of over 150 ms all fell inside the replicas' checkpoints, and not at a higher pace.
- **A wrong guess:** a base write limit of 2 looked enough for a burst of 1.8. One token gets 90% of it, which is 1.8 exactly, and with a ratio of 8/7 between the limit and
  the capacity it could raise the estimate by only 3% a round. Row 3 therefore refused over half of the incompressible burst at a p99 of 562 ms. The base is now 2.25.
- Longer blocks (row 4) were better in some windows and worse in others, and the hosts' CPU use did not fall. The change was one line: the queue delay divided by four, between 20 and 60 ms.
- Unsplit blocks were not measured by themselves on real hosts. A test holds the count at 50 a second, with or without lag and staging.

The slow-hosts profile on other hosts, with the base of 2.25 and further changes to gossip and the store, gave in one run: one-key p99 266 ms beside a rule set of 4.2 s,
a burst with 243 ms and all accepted, and an incompressible one with 670 ms and 63%.

## In the model

`internal/leader/pacing` has it, with 130 ms each way. Cells are the longest time from a commit to the replica.

| Its capacity | Limited by | A rule set | Offered 3 times the capacity | Offered 100 times the rated load |
|---|---|---|---|---|
| 1.1 | CPU | | 1.05 s | 1.48 s |
| 2.3 | CPU | 130 ms; it takes 4.1 s | 0.45 s | 0.45 s |
| 12 | CPU | 130 ms; 1.1 s | 0.47 s | 0.45 s |
| 1.1 | Its link | | 1.79 s | **4.99 s** |
| 1.5 | Its link | | 1.53 s | **3.38 s** |
| 2.3 | Its link | 440 ms; 2.4 s | 0.89 s | 1.72 s |

A link reports no spare capacity, so a flood that starts cold overshoots it. **With a link that carries less than about twice the rated load, such a flood can break the
3 s promise once.** A lower headroom would close that, and make rule sets slower than before on every fleet with room.

When a host suddenly drops to 0.45 times the rated load during a burst, its lag peaks near 3 s whatever the controller does, because the log that is already on its way decides.
Refusing everything at 500 ms of delay instead of 1 s lowered the peak from 3.1 to 2.6 s, but cut the accepted share from 70% to 52% under milder episodes. It was not kept.

## Not done

- Staging keeps its least pace while a site is seconds behind, so that no site can delay a rollback. In row 2 that added to the lag of the stolen hosts.
- Reports were not made rarer. They are 4 of a replica's 700 packets a second, and an older parent forgets one after 1.7 s.
