# Membership: memberlist, with rejoining and a table filter

## Problem

Earlier measurements of stock memberlist at 1,000 nodes showed two faults. A long partition never merged again. After a
180 s split of 700 and 300 nodes, 97 healthy members were declared dead by their own side, and 99% reconvergence took 197 s.

## Options

| Option | Assessment |
|---|---|
| Rejoin the seeds periodically | Fails if the seeds are gone, and loads the voters. |
| Restart memberlist on healing, to drop its dead entries | Races with nodes that have not restarted yet. |
| Raise the own incarnation on seeing many deaths | The majority sees few deaths when the island is small. |
| Contact any known peer that is missing, and drop received suspect and dead entries (chosen) | Depends on the table's wire format, which is versioned. |

Only the last was built. A cheap name check precedes each exchange, and its probability falls with the number of live
members, so a returning node is not joined by hundreds at once.

## Measurements

`go test ./internal/membership -v -nodes 1000 -timeout 1h`: the production code in virtual time, 10 to 160 ms one way,
all nodes starting at once with two seeds. The network is a model: handshakes and packet headers are not counted, and a
call is retransmitted whole. One run each.

| | 5% loss | 20% loss |
|---|---|---|
| Every view complete | 141 s | 135 s |
| Bytes sent per node until then | 1.06 MB | 1.07 MB |
| Suspicions until ten minutes later | 0 | 0 |
| Deaths | 0 | 0 |
| Bytes/s per node, steady | 211 | 224 |

After a 180 s split of 700 and 300 at 5% loss, every view was complete 40 s after healing, and stayed so for the rest of
three minutes. That took 970 refutations and five table exchanges per node. Suspicions pending at healing still ended in
55 brief deaths per node.

Not measured: the two changes separately, CPU starvation, and the cost of handshakes at 1,000 nodes.

## A wrong guess

A test expected refutations after every partition. After 15 minutes in a small cluster there were none: memberlist had
forgotten the dead, so they returned as new members.
