# A follower on a small host could not take its token from a pipe

Found by an engineer (a model) while measuring followers.

**How it showed.** `epilog follower --token-file <(echo TOKEN)` exited with "token file /dev/fd/63 is empty", on one or two cores and only in a build with cgo.

**Cause.** Such a build sets its timer slack by executing itself again. It had read the pipe by then.

**Fix.** If the configuration, the token or an authority's file is a pipe, the program is not executed again. That process then has no timer slack, and takes about a quarter more CPU. A build without cgo is unchanged.

**Test.** `TestSchedulerDoesNotRepeatAStartThatHasReadAPipe`.
