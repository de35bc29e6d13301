# Unfinished etcd calls without a token kept other clients out

**Found by** an independent tester (a model).

**How it showed.** 50,000 `Authenticate` calls that sent no request made every other etcd call fail, until their client left. 60 that announced 4 MiB took the read memory of the local readers without a token.

**Cause.** A call that needs no token had the limits of an authenticated one, and no deadline for its request.

**Fix.** Such a request has at most 4 KiB, so it reserves nothing while it arrives, and 15 s. These calls have their own limit. At that limit the oldest loses its connection,
because a refusal would keep every client from authenticating.

**Test.** `TestRequestWithoutATokenNeedsNoReservation` and `TestUnfinishedCallsWithoutATokenKeepNoClientOut`.
