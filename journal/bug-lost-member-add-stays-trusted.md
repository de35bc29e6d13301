# A voter stays trusted after its addition is lost (open)

**Found by** an independent tester (a model).

**How it shows.** A voter with a new name is added, and a vouch, or a restore without a later state that lists it, loses that change. The voter is no member, but its certificate is accepted, and its key can sign blocks.
`member remove` does not know its name. No write is lost, and no read is wrong.

**Cause.** Nodes accept every certificate of the authority that no record revokes, and the new history has no record of that name.

**Fixed part.** When the voter replaces a state that lists it by one of a later history that does not, it signs a receipt that revokes its own certificate. By then it has saved its lost writes, and it sends that receipt
only once the cluster has repeated its other lost revocations. The receipt has its address, so the leader goes on notifying an old image of it. It has no effect if the voter was added again.

**Cost.** Adding that voter again now needs its new bundle. A leader of an earlier release refuses the receipt.

**Why the rest is open.** If the voter does not return with its data, or must discard its state for space first, nothing revokes it. No surviving record need have its name. Two fixes for that were considered:

- Every node refuses a voter that is no member and whose certificate predates the history. Such voters can be a majority of the lost history. Nobody would answer them, and their addresses
  are unknown, so they [would acknowledge writes for good](bug-restore-keeps-dropped-voters-trusted.md).
- Any other node that has applied the addition reports it. The voter could then neither save its lost writes nor return its lost revocations.

**Tests.** `TestVoterWhoseAdditionIsLostRevokesItself` failed without the fix. `TestLostMembershipIsRevokedUnlessTheVoterWasAddedAgain` covers the record.
Expected to fail: `TestVouchThatLosesAnAdditionRevokesTheVoter`.
