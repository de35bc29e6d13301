# A voter could be replaced by one that can never join

An independent tester (a model) found it. `member replace` accepted the name of a retired site, and removed a healthy voter. Every peer refuses that name.

**Cause.** The command left retired sites out of its check, and the leader made none.

**Fix.** The leader refuses the name of any site. **Test.** `TestVoterCannotTakeTheNameOfARetiredSite`.
