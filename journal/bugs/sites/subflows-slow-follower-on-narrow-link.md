# Subflows slowed a follower on a narrow link

**Found by** an independent tester (a model). It was a regression of the [subflows](../../follower-subflows.md).

**How it showed.** A link of 7 Mbit/s and 160 ms narrowed to 3 Mbit/s for 4 s. The follower opened 64 subflows and fell 5 to 8 s behind, against 2.4 to 2.6 s on one connection.

**Cause.** One retransmission without a long queue was taken for random loss, and the subflows stayed until the stream ended.

**Fix.** The upstream measures the goodput of the one connection, and sizes a trial by it. It doubles the connections only while that raises the goodput by a quarter, and retires those that crowd the link.
A connection that carries over 32 KiB in a round trip gets no subflow while it has a queue, and otherwise only one after 2 s.

**Results.** The tester's case now keeps one connection. Its lag peaked at 2.8 to 3.3 s in four runs, and at 3.0 and 3.2 s with the previous release in two runs beside them.
So that script, whose limit is 3 s, fails with either at the full rated load.

**Attempts that failed.**

| Attempt | Result |
|---|---|
| Try six subflows, and retire all if they gain nothing | 6.0 and 6.7 s. The trial shrank the first connection's window, which CUBIC took 7 s to regain. |
| Start with one subflow whenever the window is large | 4.7 s at 5% loss and 100 ms, since the first sample precedes the window's collapse. |

**Cost.** Under loss the first subflows can come a few round trips later.

**Tests.** `TestConnectionCountFollowsTheGoodput` and `TestSubflowsThatGainNothingAreRetired`.
