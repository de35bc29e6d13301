# A restore of lost writes revived a replaced secret

**Found by** an independent tester (a model).

**How it showed.** A vouch lost a `token rotate` and a narrowed scope. A restore to an index after both made the leaked secret valid, refused the new one, and widened the scope.

**Cause.** The plan took any state with a higher index for a successor of the backup, also one whose history had lost the backup's index.

**Fix.** Such a backup is one of the deciding states. A secret stays out if any of them has a newer one. Of a site's entries the last written decides, narrowed by each entry that its history has lost.

**Cost.** None in speed. A token that was created among the lost writes cannot be told from one that was revoked since, so the plan still lists it as revoked; `--keep-token` keeps it.

**Test.** `TestPlanKeepsWhatABackupOfLostWritesHasRevoked`.
