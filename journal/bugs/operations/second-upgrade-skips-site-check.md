# After going back, a second upgrade skipped the check of the sites

Found by an independent tester (a model).

**How it showed.** Voters and sites were upgraded and went back, as the manual allows. When two voters were upgraded again, they started beside old sites, the log switched to format 3, and every site went stale.

**Cause.** An empty file recorded for ever that the check had passed. It was also written when the check could not run.

**Fix.** Every start before the switch refuses for a site that answers as old. The file excuses only silent sites, or all after `--force-upgrade`, and only until another release has run. The old release knows nothing of
the file, but it applies blocks, so the file has the time of the last block that this release applied, renewed each second until the switch.

**Cost.** A restart during the upgrade waits for one poll of the sites.

**Tests.** `TestCheckOfTheSitesEndsWhenAnotherReleaseHasRun`, and the new cases of `TestFirstUpgradedStartNamesTheSitesThatWouldGoStale`. They call new functions, so the failure without the fix was seen only with the tester's script, on both releases' programs.
