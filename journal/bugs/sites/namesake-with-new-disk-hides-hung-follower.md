# A namesake with an empty or copied directory hid a hung follower

**Found by** an independent tester (a model).

**How it showed.** Two followers had one name, and one hung. `--wait` passed after the other had restarted with an empty directory, or if both had copies of one.

**Cause.** A new process succeeded every silent one of its name that its directory did not rule out.

**Fix.** A process [succeeds one server](../../follower-succession.md). At its start it learns which namesakes are other servers, and repeats those in each report.

**Cost.** After a crash, a wait for rendered files takes up to 2 s longer. A follower or an upstream of 40c47cac keeps the old rule.

**Test.** `TestEachProcessSucceedsOneServer`.
