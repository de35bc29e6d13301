package reproducers

// Each row has a script, scripts/NAME.py, and an entry in docs/known-issues.md. CI runs a script only if it needs
// nothing that CI lacks, takes under about 40 s, and has shown its bug in each of at least three runs.
var reproducers = []reproducer{
	{"admitted-transaction-kills-smaller-voter", "needs control groups"},
	{"clean-stop-of-voters-extends-ttl", "needs a race"},
	{"dashboard-drops-warning-of-aborted-version", "needs a browser"},
	{"dashboard-hides-ended-rollout-from-fast-clock", "needs a browser"},
	{"dashboard-omits-follower-that-misses-abort", "needs a browser"},
	{"diff-at-old-node-hides-deletions", "builds an earlier release"},
	{"ended-rollout-lists-sites-by-present-labels", ""},
	{"expired-token-works-after-backward-step", "rebuilds epilog with a movable clock"},
	{"failover-with-slow-disks-outlasts-write-timeout", "needs strace"},
	{"go-client-uses-indexes-of-replaced-cluster", ""},
	{"last-old-voter-cannot-be-replaced", "builds an earlier release"},
	{"leader-crash-restarts-staging", "needs cores of its own"},
	{"lease-that-loses-one-key-keeps-renewing", ""},
	{"old-render-shows-other-site-after-failover", "builds an earlier release"},
	{"rehearsed-restore-replaces-production", ""},
	{"reload-breaks-redis-scan", ""},
	{"reload-fails-request-after-half-a-second", "needs a race"},
	{"reload-fails-waiting-etcd-lock", "takes about a minute"},
	{"reload-kills-voter-after-bundle-sync", ""},
	{"staging-keeps-site-stale-after-one-stall", "needs cores of its own"},
	{"stalled-client-delays-others-in-reload", "measures speed"},
	{"starved-node-calls-live-sites-unreachable", "needs control groups"},
	{"starved-voters-hold-elections", "needs control groups"},
	{"temporary-key-fails-condition-after-upgrade", "builds an earlier release"},
	{"vouch-loses-writes-that-follower-holds", "is not known to be reliable"},
	{"vouch-waits-for-site-of-earlier-history", "takes over a minute"},
	{"watch-resumes-after-index-of-lost-log", ""},
}
