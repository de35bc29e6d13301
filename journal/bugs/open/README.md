# Bugs that are not fixed yet

Each entry has the cause and an untried fix. The [known issues](../../../docs/known-issues.md) list every open bug.
Move an entry to its area when its bug is fixed.

- [clean-stop-of-voters-extends-ttl](clean-stop-of-voters-extends-ttl.md): Stopping the voters in turn can extend every ttl
- [follower-stopped-during-reload-stays-registered](follower-stopped-during-reload-stays-registered.md): A follower that stops during a reload stays registered
- [full-disk-discards-state-that-has-not-shrunk](full-disk-discards-state-that-has-not-shrunk.md): A full disk makes a replica discard its state early
- [go-client-uses-indexes-of-replaced-cluster](go-client-uses-indexes-of-replaced-cluster.md): A new cluster accepts a condition on an index of the old one
- [later-transaction-passes-withheld-overlapping-key](later-transaction-passes-withheld-overlapping-key.md): A later allow passes a withheld deny
- [reload-kills-voter-after-bundle-sync](reload-kills-voter-after-bundle-sync.md): A reload can end a healthy node
- [restore-revives-secret-that-backup-has-replaced](restore-revives-secret-that-backup-has-replaced.md): A restore of lost writes revives a replaced secret
- [sidecar-render-confirms-block-that-reload-lifts](sidecar-render-confirms-block-that-reload-lifts.md): A reload of HAProxy can lift a confirmed block
- [sidecar-render-exhausts-nginx-processes](sidecar-render-exhausts-nginx-processes.md): A sidecar renderer can reload nginx until it stops answering
- [stalled-disk-hangs-status-and-metrics](stalled-disk-hangs-status-and-metrics.md): A stalled disk hangs the status and the metrics
- [voter-with-newer-plan-blocks-restored-majority](voter-with-newer-plan-blocks-restored-majority.md): One voter with a later plan blocks a restore
