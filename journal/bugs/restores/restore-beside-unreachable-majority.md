# A restore took silence for a stopped cluster

Found by an independent tester (a model).

- A drill restored a copy of a production bundle on a host that could not reach production. Nothing was asked. Once it could, production lost its data.
- Two voters were restored while three were cut off. The three acknowledged a write, and discarded it when they reconnected.

**Cause.** `restore` asked only if a leader answered. A surviving voter replaced its state without keeping it.

**Fix.** `restore` also asks if the new cluster can form while a majority of the former voters runs. A former voter is accounted for only if the plan has a voter at its
address. A voter that has writes beyond the plan's later state saves them as a backup before it switches. One that the plan leaves out keeps its state, and
[is told to stop](restore-keeps-dropped-voters-trusted.md). A voter also stops as soon as gossip shows it a later history, not only when a probe does.

The first version saved and raised an alarm on every surviving voter beyond the backup. An existing test showed that as noise, since the plan had seen those
writes and the operator had chosen to lose them.

A tester (a model) found three gaps in that fix:

| Gap | Now |
|---|---|
| A drill with the unchanged bundle of the only voter took that voter for stopped | The host must have the voter's data or address. Otherwise it asks the voter, and counts it as unaccounted for. |
| The plan did not know of voters that were added after its newest state | The voters of the replaced data count, if that is newer. |
| After two restores, a returning voter saved nothing: it compared its index with one of another history | The record names that history too. |

**What cannot be fixed.** A cut-off majority cannot know of the restore, and acknowledges writes until it reconnects.
`TestCutOffMajorityAcknowledgesAWriteThatTheRestoredHistoryLacks` shows that limit. A drill on hosts that have every production
voter's address and key cannot be told from a real restore onto empty disks. Requiring the authority's key was rejected: it may be lost in the same disaster, and
a drill that copies the deployment directory has it too.

**Cost.** A script that restores onto fewer or moved voters, or onto empty disks behind NAT, needs `--yes`. So does a drill with a new authority, because a backup does not name its authority.

**Tests.** `TestRestoreAsksWhileAFormerMajorityMayRun`, `TestCopiedBundleDoesNotAccountForItsVoter`,
`TestRestoreAsksAboutVotersThatOnlyTheReplacedDataLists` and `TestSurvivingVoterSavesWritesThatThePlanDidNotSee`.
