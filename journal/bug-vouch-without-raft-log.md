# Vouched voters elect no leader if none has a Raft log

**Open. Found by** an independent tester (a model).

**How it shows.** Three of five voters kept their stores and witnesses but lost `raft/`, and the others were gone. After a vouch for all three, no leader was elected, although the manual said to vouch until one is. Nothing was lost.

**Cause.** A vouched voter without a log takes its Raft ID and the member list from a peer's log. A store records the members' names, but no ID, Raft index or term.

**Considered, not built.** The voters could found a vouched log from the list in their stores. They would first have to agree on one store, since equal Raft indexes must hold equal entries,
and then fence a voter that returns with the old log of the same history under other IDs. A restore already does both, with its plan and its new history.

**Changed so far.** The alarm and the manual name `epilog restore`. On real processes, a restore from a backup of one waiting voter kept the data, and writes resumed.

**Test.** `TestVouchedVotersElectWithoutAnyRaftLog` is expected to fail.
