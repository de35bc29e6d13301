# A follower that stops during a reload stays registered

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: other broken promise. Promise: "SIGTERM or SIGINT unregisters it".
- Steps: SIGHUP a follower; SIGTERM it while the handover waits for its clients (up to 3 s; the script has a Redis client that has stopped reading); `put --wait`.
- Expected: exit 0. Got: the follower exits with 0, and `--wait` exits with 9, "expires in 4m50s".
- Repeated: 2 of 2; the control (no SIGHUP) passes.
- Cause: `KeepLocks` (node/handover.go) sets `isHandingOver`, so `Follower.Run` skips `leaveSite`. `executeHandover` (node/server/handover.go) then sees the ended `stopContext`, and returns without doing it.
- Same mistake (by reading): the path of a `resp-socket` stays, and from `signal.Reset` until the new program serves, SIGTERM ends the process without leaving.
- Untried fix: if `stopContext` has ended, call `leaveSite` and remove the socket's path before returning; block SIGTERM across the exec instead of resetting it.

**Test.** The reproducer `follower-stopped-during-reload-stays-registered`, which is expected to fail.
