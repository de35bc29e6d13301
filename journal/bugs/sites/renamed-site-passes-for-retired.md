# A renamed site with a retired replica passed for a retired site

**Found by** an independent tester (a model).

**How it showed.** After the rename, a running watch missed the site's overrides and delivered the base.

**Cause.** Any retired entry with the previous name counted as proof that the site had been retired.

**Fix.** The last entry that leaves a site takes its retired entries along.

**Cost.** A site that the previous release has renamed still has them under its previous name.

**Test.** `TestRenamedSiteWithARetiredReplicaDoesNotPassForRetired`.
