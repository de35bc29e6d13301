# A paused upstream behind a load balancer stalled followers for 7 s

**Found by** an independent tester (a model).

**How it showed.** With HAProxy over two replicas, 10 of 32 delays exceeded 3 s.

**Cause.** An address had one poll in flight. One at the paused node took 2 s to time out, and the next 5 s.

**Fix.** A poll of the current upstream that is overdue by 500 ms and four round trips is hedged on a new connection, and then every 200 ms. The new stream takes the connection that has answered. The longest of 32 delays was 1.8 s.

**Cost.** Up to 20 connection attempts in the 5 s after an upstream has fallen silent.

**Test.** `TestFollowerLeavesAPausedNodeBehindALoadBalancer`.
