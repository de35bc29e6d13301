# Which address a node binds

## Problem

A node resolved its address once, bound it if `bind` succeeded, and only counted failed sends. Each case below was
reproduced in a pair of network and mount namespaces (`test/compat/addresses_linux_test.go`). The first release did not join
within 45 s in any of them.

| Case | Cause | Now joined after |
|---|---|---|
| The own name is 127.0.1.1 | It bound and advertised loopback | 1.6 s |
| An IPv6 site, IPv4 voters | One socket of one IP version | 1.2 s |
| An IPv6-only site, and a voter's name with both records | IPv4 was always preferred, and the voter listened only there | 1.5 s |
| NAT with `ip_nonlocal_bind=1` | `bind` succeeded for a foreign address | 1.1 s |
| The site's address changes | The socket kept the old one | 3.3 s |
| The voter's address and DNS record change | The same | 34 s, of which 30 s is the reuse of a lookup |

The times are those of whole tests, on a heavily loaded machine.

## Options

| Option | Verdict |
|---|---|
| Always bind every interface | A host with several addresses replies from the wrong one, which breaks handshakes. Two nodes on one host cannot share a port. A private cluster listens on public interfaces. |
| The same, with `IP_PKTINFO` to choose the source | It mends only the first of those, and adds a control message to every packet |
| Exit on a change, and let systemd restart the node | A restarted site refuses reads until it is current, and an embedded replica cannot exit |
| Recompute the binding every second, and rebind | Chosen. The own address if the host has it, otherwise every interface. The other IP version gets a second socket. |

Listing interfaces needs netlink, which the systemd unit forbids. Connecting a UDP socket asks the routing table instead, and
sends nothing. For IPv4 the probe binds the address first: without that, the kernel names the primary address as the source
for a secondary one.

## Wrong guesses

- Preferring a routable record did not fix the IPv6-only site. The voter also had to listen on its name's second address.
- The fleet view first polled every node at its newest session, to reach sites behind NAT. A replica's newest session with a
  voter can be with the consensus port, and `verify` failed there. Voters are polled at their enrolled address.
- Name lookups and the reload of revocations shared one loop, so a dead name service delayed a revocation by up to 10 s. They
  are now separate.

## Saying why

A node that hears no authenticated packet in five observations, one second apart, logs one warning. Its counters tell the causes
apart: a send that the kernel refused, handshakes that it rejected, packets without a session, failed lookups, or silence.
Observations are counted instead of timed, so that a paused process does not blame the network.

## Unfinished handshakes

Their limit applied to an address and port. One host with 1,100 ports, or one IPv6 subnet, answered the cookies, held all 1,024
slots, and made an honest call time out after 3 s. A fixed limit for each host would slow many nodes behind one NAT. Instead, a
full table evicts from the host that holds the most, and the honest call takes one extra round trip.
