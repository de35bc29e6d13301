# The burst simulations passed 3 s on some seeds

**Found by** the models that wrote [leaves](../../leaves.md) and [checked the promises](../../promise-check.md), on about one seed in 16. The burst of 2.2 MB/s is below the floor, so admission does not prevent it.

At 9de40e7, one of seeds 1 to 48 failed: seed 6 of `TestIncompressibleBurstDoesNotCollapseSlowHosts`, with 3.4 s. That seed was not traced, and nothing was changed for it alone.
With [pulls in order](flood-breaks-freshness.md) and [the uplink's window](../gossip/narrow-uplink-makes-relay-stale.md), that test and `TestBurstDoesNotShrinkTheMesh` stay within 3 s on seeds 1 to 96. One failure in 48
against none in 96 is weak evidence of a change. Seed 73 exceeded another limit, with 1.9 bytes for each byte of log against 1.8.

    for seed in $(seq 48); do go test ./internal/harness/sim/overlay -run 'IncompressibleBurst|BurstDoesNotShrink' -seed "$seed"; done
