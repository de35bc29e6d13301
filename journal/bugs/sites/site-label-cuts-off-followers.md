# Changing the label `site` cut off followers, and gave readers the base

**Found by** two independent testers (models).

**How it showed.** After `site label site-2 site=site-1`, the followers with a join token of `site-2` were refused for good, while `--wait`, `status --stale` and `verify` passed. A running watch of the Go client, and a token with `--site site-2`, got the base in place of the site's overrides.

**Cause.** Tokens, selectors and clients refer to a site by a name that exists only while some roster entry has it. No change of the roster looked at them, and a name that was no site was served as a site without labels.

**Fix.**
- A label that takes the last entry from a site is refused while a token names that site, or an override or a rollout selects it but not its successor. The error names them. The creation of such a token conflicts with that change.
- A follower may outlive its revoked token. If its site then ends without a retirement, checks count it with its upstream until it expires.
- Clients cannot be listed, so their names are resolved. That of a replica stands for its present site, and a retired site keeps its last labels. Any other unknown name gets `not_stored` while some overlay exists, and so does a watch that has it.

**Cost.** Renaming a site takes new tokens. A client that fails over with the name of a renamed site is refused until its first endpoint names the new one.

**Wrong guess.** The first version refused an unknown name by the view of the read. A read of an index before the site's enrolment would then have failed, so the newest state decides.

**Test.** `TestLabelThatEndsASiteIsRefusedWhileAnythingDependsOnIt`, `TestFollowerOfASiteThatHasEndedStillFailsAWait` and `TestReaderWithAFormerSiteNameNeverGetsTheBase` fail without the fix. Two tests of package `overlay` read sites that were not on the roster, and now enrol them first.
