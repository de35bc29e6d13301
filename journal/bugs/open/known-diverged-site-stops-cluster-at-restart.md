# A diverged site stops the cluster at the next outage of the voters

**Found by** an independent tester (a model). **Not fixed yet.**

Not a regression: 40c47cac stops too (with `--writes=3000`; with fewer it fails earlier). It is what remains of "One diverged site no longer makes healthy sites refuse reads, or the leader stop voting" (CHANGELOG.md).

**Steps.** Five voters, four sites. r1 is 1,000 blocks ahead on a lost chain. The leader declares it diverged, and the other nodes serve. Kill the voters, and start them 10 s later. With `--voters=1`, a plain restart suffices.
**Expected.** The cluster resumes: three sites of four follow the voters' log, and r1 knows that it has diverged.
**Got.** Restarted voters log `joining the live log` at r1's head. Each one that is elected then takes itself for diverged (`other nodes hold index ... of block 1009`), until no majority is left. Writes stay refused. Healthy sites jump to r1's chain too, and in some runs refuse all reads as contradicted.

**Promise.** voters.md, Divergence ("It continues only while most sites in contact with it follow its log").
**Repeats.** Five voters: 3 of 3. One voter: every run. Three voters: 0 of 2. `--control` (r1 stopped first) passes. A kill of only the leader, a rolling restart and a partition did not trigger it.
**Cause.** A node with a stored divergence still announces and serves its blocks in gossip. While no leader produces blocks, `jumper.findJump` pulls that head and jumps to it without any hash link. After the jump `window.head` is the foreign block, so `GetCredibleHead` returns it whatever `isChainSupported` says.
**Untried fix.** A node whose `diverged` file covers its head announces no head and answers no pull, or marks its summary so that peers neither jump to it nor count it. The journal's "no rule avoids that" does not hold for such a site. Check the interaction with `laterHeads`, which counts sites that the leader has overruled.

**Test.** The reproducer `known-diverged-site-stops-cluster-at-restart`, which is expected to fail.
