# Bugs that are not fixed yet

Each entry has the cause and an untried fix. The [known issues](../../../docs/known-issues.md) list every open bug.
Move an entry to its area when its bug is fixed.

- [lease-that-loses-one-key-keeps-renewing](lease-that-loses-one-key-keeps-renewing.md): A session that keeps one key does not notice a lost lock
- [min-index-accepts-index-of-forked-log](min-index-accepts-index-of-forked-log.md): `min_index` accepts an index of a forked log
- [old-render-shows-other-site-after-failover](old-render-shows-other-site-after-failover.md): An old client can show another site's state
- [rehearsed-restore-replaces-production](rehearsed-restore-replaces-production.md): A rehearsed restore can stop or replace production
- [starved-node-calls-live-sites-unreachable](starved-node-calls-live-sites-unreachable.md): The status calls live sites unreachable when the asked node is short of CPU
- [starved-voters-hold-elections](starved-voters-hold-elections.md): Voters that are all starved hold elections
- [stolen-voter-key-keeps-some-power](stolen-voter-key-keeps-some-power.md): A stolen voter key keeps some power
- [uplink-below-128-kbit-makes-site-stale](uplink-below-128-kbit-makes-site-stale.md): An uplink below 128 kbit/s with a deep queue makes its site stale
- [distant-follower-without-bbr-changes-upstream-repeatedly](distant-follower-without-bbr-changes-upstream-repeatedly.md): A distant follower without BBR exceeds 3 s under loss
- [follower-stopped-during-exec-stays-registered](follower-stopped-during-exec-stays-registered.md): A follower that is stopped between the two programs of a reload stays registered
- [old-node-ends-repetition-of-lost-narrowing](old-node-ends-repetition-of-lost-narrowing.md): A change of a site through a node of 40c47cac ends the repetition of a lost narrowing
- [lua-old-worker-misses-successor-of-another-user](lua-old-worker-misses-successor-of-another-user.md): An old Lua worker does not find a successor of another user
- [lua-new-worker-serves-scan-from-before-confirmed-change](lua-new-worker-serves-scan-from-before-confirmed-change.md): A new Lua worker serves a scan from before a confirmed change
- [lua-cache-ages-after-aborted-binary-upgrade](lua-cache-ages-after-aborted-binary-upgrade.md): The Lua cache stops recording its freshness after a second writer has left
