# One stalled client held all others for 3 s in a reload

**Found by** an independent tester (a model).

**How it showed.** A Redis client had stopped reading. During a reload, every other client's read took 3 s.

**Cause.** Only HTTP interrupted a blocked response. Redis waited for the timeout of the whole suspension, and so did an etcd watch or a large gRPC response.

**Fix.** During a suspension each of those has 500 ms, and then loses its connection. Passing the unsent bytes on would keep the connection, but 40c47cac would ignore them in a downgrade, and corrupt the stream.

**Cost.** A slow client whose reply needs over 500 ms at that moment must connect again.

**Test.** `TestStalledClientsDoNotExhaustTheSuspension` failed without the fix.
