# After one late write, a Go client's canceled writes never left a hung endpoint

**Found by** an independent tester (a model), in [the fix that gave writes their own endpoint](go-client-leaves-local-site.md).

**How it showed.** One put passed its deadline. Later its new endpoint was paused, and 25 of 25 puts that were canceled after 1 s failed there, beside a healthy endpoint.

**Cause.** The background check found the endpoint hung, but moved only the endpoint of reads. That of writes moved only after a deadline.

**Fix.** The check moves the preference that the call has used, and any other that names the hung endpoint. Reads at a healthy endpoint stay.

**Test.** `TestCanceledWritesLeaveAHungEndpointAfterALateWrite`.
