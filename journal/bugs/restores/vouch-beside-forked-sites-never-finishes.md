# The vouch of a voter that had forked from its sites did not finish

**Found by** an independent tester (a model). The vouch of 40c47cac hangs too.

**How it showed.** The voters returned to machine images, and ran for a moment before their sites returned. After the vouch they logged `hash chain diverged` each second, and no write succeeded.

**Cause.** Catch-up saw no gap after the forked head, so it replayed the sites' log there. Nothing selected a snapshot.

**Fix.** While a search knows a peer with later writes and a signed block contradicts the head, the applier counts none of its own blocks as held. Catch-up loads any checkpoint of the other log and its blocks past the head, as for a damaged store, and the switch saves the lost writes.
A cluster without a checkpoint is replayed from its first block. Without such a peer nothing changes, so stopping the sites still keeps the voter's side.

**Wrong guesses.** That every cluster has a checkpoint: a young one has none. And that the switch compares the replaced state with the one that follows it. It was given only the checkpoint, so my test lost the forked write without a backup. It now gets the state after the replay.

**Considered.** Emptying the voter's directory by itself. The store would move backward, and the Raft log would apply the forked blocks again.

**Cost.** The side with more writes wins without a question, as it already did once its log was trimmed. The voters raise an alarm for the saved writes.

**Tests.** `TestForkedStoreIsReplacedByTheLongerLog` and `TestVouchOfAForkedVoterContinuesFromTheLaterLog`.
