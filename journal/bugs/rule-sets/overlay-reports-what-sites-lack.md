# `--wait` confirmed a hidden override or rollout, and a rollout reported changes that it never shipped

**Found by** an independent tester (a model).

**How it showed.** `override put --wait` passed although the override of a site hid the value. So did `apply --only --wait` after a lost response. A rollout whose three keys had been put again reported "3 updated".

**Cause.** The leader did not look for hiding overrides in a change of overrides, or in the retry of a start. The completion copied the counts of the start.

**Fix.** Both now name those sites, and the command also reads the status. The completion counts the keys that it changes, and the command says how many the version lacks.

**Cost.** A change of overrides looks its keys up in the overrides of the selected sites.

**Test.** `TestRetriesAndOverridesNameTheOverridesThatHideThem`, `TestFinishedRolloutCountsOnlyTheKeysThatItChanged`, `TestRolloutsAndOverridesReportWhatTheSitesGot`.
