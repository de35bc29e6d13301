# A test sent its only message before the voter listened

**Found by** an engineer (a model), in `go test ./...` on two cores.

**How it showed.** `TestRunnerRejectsReplicaIdentity` waited a minute for a rejection, once.

**Cause.** By reading: `Run` sets the message handler in its own goroutine, and the endpoint discards a message without one. Voters repeat their messages, but the test sent one.

**Fix.** The test repeats the message until it is rejected. It still requires the rejection, and that no recovery starts.

**Test.** The same. With a delay of 200 ms at the start of `Run`, its earlier form fails and this one passes.
