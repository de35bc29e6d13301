# An old client can show another site's state

**Found by** an independent tester (a model). **Not fixed.**

**How it shows.** A `render` of 2d8a7d4 lists its own site's replica, and then a canary. When the first fails during a rollout, it installs the canary's version.

**Cause.** That release knows no sites, so its reads do not name one.

**Why no node can correct every case.** Take two old clients with one token, one with the endpoints A and B, and one with only B. If they start while A is down, both send B the same reads. The first needs A's state and the second B's,
so whichever state B serves is wrong for one of them. What remains is to refuse:

| Option | Why not |
|---|---|
| B refuses old clients' reads while its state differs from another site's | Any rollout or override then cuts off every old client that reads correctly, and their proxies miss all later blocks. |
| The leader refuses rollouts and overrides while an old `render` is registered | It sees no Go client, and no `render` that starts later. One forgotten process would block an urgent override. |

That proof does not cover the reproducer, whose client has read from A before it fails over. An old client echoes the opaque `Epilog-Cluster` value with each read and watch.
A node could put its site in that value, and B could then serve that site's state or refuse. A tester pointed this out by reading; it has not been tried.

None of these was built. Upgrading the clients is step 4 of the upgrade.

**Test.** The reproducer `old-render-shows-other-site-after-failover`, which is expected to fail.
