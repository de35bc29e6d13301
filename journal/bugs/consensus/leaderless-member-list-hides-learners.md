# Without a leader, the member list shows learners as voters

**Found by** an independent tester (a model).

**How it shows.** With one voter and one learner of three members running, `member list` showed two reachable voters, above the correct line that only one is.

**Cause.** Without a leader the command builds its rows from the fleet's status, and sets no role.

**Fix.** The log's voter record names every learner, and the fleet's status reports it.

**Test.** `TestMemberListWithoutALeaderNamesLearners`.
