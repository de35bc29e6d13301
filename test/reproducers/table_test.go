package reproducers

// Each row has a script, scripts/NAME.py, and an entry in docs/known-issues.md. CI runs a script only if it needs
// nothing that CI lacks, takes under about 40 s, and has shown its bug in each of at least three runs.
var reproducers = []reproducer{
	{"distant-follower-without-bbr-changes-upstream-repeatedly", "needs cores of its own"},
	{"etcd-watch-resumes-after-index-of-lost-log", ""},
	{"failover-with-slow-disks-outlasts-write-timeout", "needs strace"},
	{"follower-stopped-during-exec-stays-registered", "needs a race"},
	{"leader-crash-restarts-staging", "needs cores of its own"},
	{"lease-that-loses-one-key-keeps-renewing", ""},
	{"lua-cache-ages-after-aborted-binary-upgrade", "needs nginx"},
	{"lua-new-worker-serves-scan-from-before-confirmed-change", "needs a race"},
	{"lua-old-worker-misses-successor-of-another-user", "needs root"},
	{"min-index-accepts-index-of-forked-log", ""},
	{"old-node-ends-repetition-of-lost-narrowing", "builds an earlier release"},
	{"old-render-shows-other-site-after-failover", "builds an earlier release"},
	{"rehearsed-restore-replaces-production", ""},
	{"staging-keeps-site-stale-after-one-stall", "needs cores of its own"},
	{"starved-node-calls-live-sites-unreachable", "needs control groups"},
	{"starved-voters-hold-elections", "needs control groups"},
	{"uplink-below-128-kbit-makes-site-stale", "needs cores of its own"},
}
