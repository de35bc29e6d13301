# A site that caught up during a rotation of the authority refused reads for a minute

**Found by** an independent tester (a model).

**How it showed.** A site that had been down got the files of `rotate-ca finish` 2 s before its peers. It excluded all four as sources, and was ready after 62 s.

**Cause.** As [in gossip](../gossip/site-bans-peers-after-rotation.md): sources that still trusted the former authority offered its blocks, and the site took those for invalid data.

**Fix.** An untrusted signer excludes the source for 2 s instead of a minute.

**Cost.** A source that keeps offering such blocks is asked, and logged, every 2 s.

**Test.** `TestSourceOfAnUntrustedSignerIsSoonAskedAgain`.
