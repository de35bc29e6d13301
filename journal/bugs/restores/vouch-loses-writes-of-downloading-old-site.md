# A vouch lost the writes that a downloading site of an earlier release held

**Found by** an independent tester (a model).

**How it showed.** Three emptied voters were vouched for, and the site with the newest state died while the others downloaded it. The new history started at index 6, although a running site of
the previous release held index 54. That site then installed the history, and saved no lost writes.

**Cause.** An earlier release ignores `OmitTarget`, and offers only its stalled download. `prepareBranch` saw no progress, and gave up after 30 s.

**Fix.** Catch-up reports a source whose head is newer but whose checkpoint is beyond that head. `prepareBranch` waits while such a source answers polls, and logs its name every 30 s.

**Cost.** Writes resume only after the operator has upgraded that site, or 30 s after it has stopped.

**Later.** [One rule](vouch-loses-writes-of-damaged-site.md) has replaced this case, and has its tests.
