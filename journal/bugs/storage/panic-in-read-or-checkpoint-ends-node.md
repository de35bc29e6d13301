# A panic in a read, a watch or a checkpoint ended the node

**Found by** a review of the code (a model). No trigger is known, but a request with one would end each node to which its client failed over, and a checkpoint would end all at once.

**Fix.** `syncutil.CatchPanic` surrounds each etcd call and watch, each Redis command, the matching of watches and the work of a checkpoint. net/http already did that for its requests.
The request fails, a write as one whose outcome is unknown, and a Redis connection closes. A checkpoint is tried again, under the alarm of any failed one.

**Test.** `TestPanicFailsOnlyItsCall`, `TestPanicInACommandEndsOnlyItsConnection`, `TestPanicInACheckpointFailsOnlyThatAttempt`. No test makes a watch panic.
