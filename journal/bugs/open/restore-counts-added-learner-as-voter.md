# A restore counts a learner toward the quorum

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: outage. Promise: "writes continue while three intact voters reach each other", voters.md ("A learner does not count yet").
- Steps: 5 voters. `member add voter-6`, whose host is not started (or the disaster comes while it catches up). Restore as documented, on the five voters. Kill two of them.
- Expected: writes continue, as they do before the restore (the control). Got: "Writes are unavailable: 3 of 6 voters reachable, 4 needed". `member list` looks the same before and after: five voters and one learner. With 3 voters and a learner, one failure stops writes (seen once). By reading, a restore onto three surviving voters of five never forms a cluster. The plan does print voter-6 among "Voters", without saying that it was a learner.
- Repeated: 2 of 2; the control passes.
- Cause: cli/restore/access.go `collectRecord` keeps `VoterSet.Voters`, which includes learners, and drops `AddedLearners`. `chooseAccess` makes all of them founders. The vouch's path keeps the flag (node/branch.go `listMembersAfter`).
- Same mistake: `checkFormerMajority` and `checkUnresolved` count that learner among the former voters.
- Untried fix: leave `AddedLearners` out of the founders, and either add them again as learners or name them in the plan for another `member add`.

**Test.** The reproducer `restore-counts-added-learner-as-voter`, which is expected to fail.
