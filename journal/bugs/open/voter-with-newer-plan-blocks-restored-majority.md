# One voter with a later plan blocks a restore

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: hang with a wrong diagnosis, after an operator's slip. Promise: restore.md: "The cluster forms once a majority of the voters runs with one plan, and the others rejoin by themselves".
- Steps: 5 voters. Restore three with one plan, and a fourth with a plan that was created a moment later. Start them.
- Expected: the three form the cluster, as they do if the fourth has the older plan (the control). Got: no write for as long as the fourth runs. Each voter reports "waiting for 3 of 5 voters to start with the same data", which they have. `restore` with the majority's plan is refused on the fourth; emptying its data directory ends the wait.
- Repeated: 2 of 2, and once with 3 voters; the control passes.
- Cause: consensus/recovery.go `bootstrapCluster` waits while `aheadCount > 0`. That looks deliberate, but `describeRecovery` has no case for it, and the manual says the opposite.
- Also seen once: beside such a waiting voter, `epilog status` of the running old cluster prints that voter's index as the cluster's (service/fleet/status.go `GetStatus` takes the maximum over all histories).
- Untried fix: name the voter that is ahead and the remedy in `describeRecovery`, and correct restore.md.

**Test.** The reproducer `voter-with-newer-plan-blocks-restored-majority`, which is expected to fail.
