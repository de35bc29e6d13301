# A follower's stream over several connections

## The problem

Without BBR at its upstream, a follower at 5% loss and a round trip of 20 ms carried a third of the rated load. A loss-based congestion control keeps about four packets
in flight at that loss, whatever the link, and no socket option changes that.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The replicas' UDP transport | A follower has only a token and an HTTP address, possibly behind a proxy. |
| One request for every Nth block | It needs no state at the upstream, but serves neither snapshots nor scoped streams, whose compression spans blocks. |
| Several connections for every follower | Most need none, and on a narrow link they would take a larger share of it. |
| Numbered segments, on further connections once the kernel shows loss without a queue | It is below the frames, so it covers the log, chunks and scoped streams alike. |

## The design

An upstream uses segments only for a follower that announces them, is over 2 ms away, and gets no BBR. It invites subflows once a backlog has lasted 200 ms with a
retransmission and no longer round trip. The follower opens one for each 2.5 ms of round trip, from 8 to 64, and at first kept them until the stream ended.
That [harmed narrow links](bugs/sites/subflows-slow-follower-on-narrow-link.md), so this count is now the upper bound, and the measured goodput selects the actual one. A [proxy's refusal](bugs/sites/proxy-refusal-of-subflow-stops-follower.md) lowers it.

With hundreds of packets a second, some connection loses the same packet three or four times every few minutes, and then stalls for seconds. That is arithmetic. So the
follower asks for an overdue segment on another connection. The upstream keeps the last 2 s of segments for that, at most 2 MiB.

## Results

One run each, with CUBIC, 5% loss and the rated load:

| Round trip | One connection | With subflows |
|---|---|---|
| 20 ms | 27 s behind after 40 s, as a tester (a model) measured | At most 0.79 s behind |
| 60 ms | | At most 1.52 s |
| 100 ms | | At most 1.26 s |

At first the invitation needed three retransmissions. At 100 ms that took about 2 s, in which the follower found its upstream slow and moved, eleven times in a minute. It fell 10 s behind.
One retransmission now suffices, and for a minute afterwards a new stream gets its subflows at once. The runs of the table did not have that second rule.

## Costs and limits

- Each segment has a header of 11 bytes, and is copied once more at each end.
- A narrow link whose queue is short, as behind a policer, looks like random loss. It then bears a trial of subflows, for about eight round trips, at most every 10 s while its goodput is steady.
- A proxy that ends TCP near the upstream hides the loss from it. That proxy's own congestion control then sets the rate.
- Behind a load balancer, only the subflows that reach the same node are accepted. Each tries four times.
