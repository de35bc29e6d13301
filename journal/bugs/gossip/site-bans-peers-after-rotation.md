# A site that had missed a rotation of the authority ignored all its peers for 30 s

**Found by** an independent tester (a model).

**How it showed.** A site was cut off during `cert rotate-ca`, got its new files and reconnected while its peers still held the missed blocks. It banned all seven peers and stayed 30 s stale.

**Cause.** Gossip blamed the only sender of a block for any error of verification. These blocks were genuine, but signed under the former authority.

**Fix.** An untrusted or revoked signer proves nothing about the sender. The node keeps the rejected bytes, as it does for a block of several senders, and bans the sender only if a verified block differs.
Otherwise it retries with the usual backoff until it jumps. The tester's script now shows 2.4 s and no ban.

**Option that lost.** Holders could withhold such blocks, as catch-up sources do. But the site may drop the former authority before its peers do.

**Tests.** `TestUntrustedSignerDoesNotBanTheSender` and `TestSenderOfAnUntrustedBlockIsBannedOnceAVerifiedOneDiffers`.
