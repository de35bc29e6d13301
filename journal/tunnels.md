# Calls from a site that reaches no voter

## Problem

A site that reaches its peers but no voter stays fresh, since gossip needs no voter. Its writes and linearizable reads failed with `no_quorum`,
and `wait` failed for it, because those are calls to or from a voter. A forwarded write holds the client's token, and a replica's key
must give no right to write. So a replica on the way may neither see a call nor change, repeat or answer it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pass the call on from parent to parent, as a follower's upstream does | Each relay sees the token, and can answer a read barrier with an old index. A follower has chosen to trust its upstream; a site has not chosen its parents. |
| The same, with the request encrypted to the voter's key and a signed response | A relay can repeat a write once its request ID is forgotten. Each relay holds up to 300 MiB. It is a second cryptographic protocol, and `wait` needs a third in the other direction. |
| Route the packets of the existing link through a peer when the direct path fails | Gossip would then hear the voter "directly", take it as its parent, and so route the tunnel into itself. |
| A second link, under an address of its own, whose packets travel as datagrams | Chosen. The handshake, the check of the voter's role, replay protection, congestion control and calls in both directions all exist already. It takes 170 lines. |

The route back is a table at each hop, not a list in the packet: the next hop toward the leader is whichever parent confirmed last, and so
changes often, and a list would have to be kept by the voter anyway.

A tunnel is the last resort. A write tries it after the leader and the other voters, 2.25 s into the first request, and later ones use it at once.
A poll of a voter tries it after 0.8 s, unless SWIM considers that voter dead. Otherwise every site would send the hellos for a stopped voter up the overlay.

## Result

With five voters and eight sites in network namespaces, three sites lost their routes to all voters; one then restarted, and one lost its disk.
Before, a write and a linearizable read failed with 503, and `wait` timed out after 8 s. Now both succeed, and `wait` takes 0.1 s.
