# A namesake can hide a hung follower

**Found by** an independent tester (a model). **Not fixed yet.**

40c47cac has it too. Promise: sites.md: "Both count. A restart or a reload of one does not end the other."

**Steps.** Two followers of one name run side by side for 5 s. Pause one; `--wait` fails. Stop the other with SIGTERM, and start it with an empty directory, as a container without a volume does. `--wait` passes at "1 follower".

**Cause.** The new directory's `ServerCreatedAt` is after the hung one fell silent, so it succeeds that one, although it replaces the one that left.

**Untried fix.** A new process succeeds at most one predecessor: that with its ID, or else the namesake that was heard last. Or never succeed an entry with `HasTwin` and another ID.

**Test.** The reproducer `namesake-with-new-disk-hides-hung-follower`, which is expected to fail.
