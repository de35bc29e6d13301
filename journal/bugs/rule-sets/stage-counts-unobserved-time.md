# A stage passed although its canary, through which the command ran, was dead throughout

**Found by** an independent tester (a model).

**How it showed.** The canary was killed just after it had loaded the change, and restarted after the stage's duration. Every site got the version.

**Cause.** The driver repeats an unreachable call for 90 s, and counted silence only from a wait that had returned.

**Fix.** An interval of over 10 s between two reviews is added to the stage. A wait reports when the processes of each site started, and a site that has restarted in such an interval is no witness.

**Cost.** A stage lasts longer by each long outage of the voters or of the command's node.

**Test.** The rows "long election" and "canary is down while the cluster is lost" of `TestDriverFinishesOnlyAHealthyRollout`. The first expected the stage to end on time.

**Wrong guesses and rejected options.** Failing the stage at each such interval would abort healthy rollouts whenever the command's node restarts. Start times are only compared for equality, so no clock needs to be right.

**The same kind.** A failover to a node that had just loaded a snapshot aborted a healthy stage, because that node lacked the commits since the last evidence. The stage is now repeated instead. The row "failover to a node without the log" tests it.
