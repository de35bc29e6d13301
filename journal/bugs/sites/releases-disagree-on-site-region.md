# During an upgrade, the two releases disagreed on a site's region

**Found by** an independent tester (a model).

**How it showed.** A site had replicas in two regions, and its first was retired. A follower of the previous release then lacked an override for the site's region, and `--wait` passed.

**Cause.** The site's region was stored in a new member, which that release ignores.

**Fix.** The stored `region` is the site's, and the new member is the entry's own. The API is unchanged. Failing the wait for old nodes was rejected, because they would still have served another state.

**Cost.** A node of the previous release takes such a replica for one in the site's region. If it rewrites the entry, the roster does too until the next `site add`.

**Test.** `TestRosterOfAnEarlierReleaseKeepsTheLabelsInEffect` reads the record as that release does.
