# A restore took silence for a stopped cluster

Found by an independent tester (a model).

- A drill restored a copy of a production bundle on a host that could not reach production. Nothing was asked. Once it could, production lost its data.
- Two voters were restored while three were cut off. The three acknowledged a write, and discarded it when they reconnected.

**Cause.** `restore` asked only if a leader answered. A surviving voter replaced its state without keeping it.

**Fix.** `restore` also asks if the new cluster can form while a majority of the former voters runs. A former voter is accounted for only if the plan has a voter at its
address. A voter that has writes beyond the plan's later state saves them as a backup before it switches. One that the plan leaves out keeps its state, and
[is told to stop](bug-restore-keeps-dropped-voters-trusted.md). A voter also stops as soon as gossip shows it a later history, not only when a probe does.

The first version saved and raised an alarm on every surviving voter beyond the backup. An existing test showed that as noise, since the plan had seen those
writes and the operator had chosen to lose them.

**What cannot be fixed.** A cut-off majority cannot know of the restore, and acknowledges writes until it reconnects. A drill on hosts that have every production
voter's address and key cannot be told from a real restore onto empty disks. Requiring the authority's key was rejected: it may be lost in the same disaster, and
a drill that copies the deployment directory has it too.

**Cost.** A script that restores onto fewer or moved voters needs `--yes`. So does a drill with a new authority, because a backup does not name its authority.

**Tests.** `TestRestoreAsksWhileAFormerMajorityMayRun` and `TestSurvivingVoterSavesWritesThatThePlanDidNotSee`.
