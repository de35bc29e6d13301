# A vouch lost the writes that a downloading site without spare CPU held

**Found by** an independent tester (a model).

**How it showed.** Three emptied voters were vouched for, and the site with the newest state died while the others downloaded it. The new history started at index 6, although a running site,
which shared its core with a busy process, held index 54. That site saved the lost writes.

**Cause.** A site that catches up without spare CPU serves nothing, and this catch-up could never end. `prepareBranch` saw no progress, and gave up after 30 s.

**Fix.** `prepareBranch` waits while a source with a newer head offers no capacity, as it does for [a site of an earlier release](vouch-loses-writes-of-downloading-old-site.md).

**Failed attempt.** The first version also logged a site whose state the leader had fetched since that poll.

**Cost.** Writes resume only once that site has spare CPU, or 30 s after it has stopped.

**Later.** [One rule](vouch-loses-writes-of-damaged-site.md) has replaced this case, and has its tests.
