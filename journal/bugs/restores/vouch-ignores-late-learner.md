# While a vouch waited for a copy, a learner that was vouched for later did not count

**Found by** an independent tester (a model).

**How it showed.** One of three voters had too small a disk for the branch. A vouch for the learner that replaced the third did not let writes resume.

**Cause.** The voters that must copy a branch are fixed for the term, and a vouched learner was promoted only at a campaign or a member change.

**Fix.** The leader promotes vouched learners before it requests the branch. If one is vouched for afterwards, it steps down, and the next term counts that one.

**Cost.** Such a vouch restarts the copy.

**Test.** `TestBranchCountsALearnerThatIsVouchedForLater` failed without the fix.
