# The full fleet, with every replica emptied

## Questions

[The last full run](full-fleet-third-run.md) was of commit 23617d2. The live path, admission and catch-up have changed since, and were measured on at most 67 one-core hosts.
One 32-core machine saturates at 264 servers, and 67 hosts show neither the feeders of a region with 150 replicas nor the slowest of 900 hosts. So three questions need 905 machines.

1. Is the steady publish-to-fleet p99 at most 250 ms? It was 353, and the round trips allow 125.
2. When all 901 replicas lose their 3 GB at once, is the last current within 300 s, and how many copies do the voters send? [The flow model](cold-start.md) says 219 s and 6.4 copies, but has no congestion control and no hypervisor.
3. Is every commit within 3 s, and the write gap of a leader kill within 1 s, while 300 replicas rejoin, 5% of the packets are lost, and replicas return from beyond the log retention?

There is one attempt, of about 600 core-hours. An outage of 40 minutes would double that, so twelve replicas are away for 16 minutes, against 10 minutes of log. They miss the steady window, which therefore has 889 replicas.

A host that does not start is replaced once before the run. One that is lost during the run is not: its missing record fails the run, and the figures then cover the others.
