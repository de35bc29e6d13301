# The kernel's send buffers of Redis connections were outside the memory budget

Found in the journal of [stalled watchers](../../stalled-watchers.md), which left it open.

Each of 10,000 connections that stop reading could hold up to 4 MiB in the kernel.

**Cause.** The limit on unsent bytes exempted the Redis port, because a client that writes a whole pipeline before it reads relied on that buffer.

**Fix.** The server now reads ahead while a write blocks, so the exemption is gone.

**Test.** `TestAcceptedConnectionLimitsItsUnsentBytes` checks the socket's option. The memory itself was not measured for this protocol.

**Cost.** A slow reader's connection leaves its event loop sooner.
