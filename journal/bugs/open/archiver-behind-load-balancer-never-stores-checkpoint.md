# An archiver behind a load balancer stores no checkpoint

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac.

- Effect: plain use, no fault. Promise: The manual allows a load balancer before the nodes (reference/followers.md, render.md, operations.md), and archive.md does not exclude one.
- Steps: three voters under a light load. HAProxy (`mode tcp`, `balance roundrobin`, its default) in front of them. `epilog archive --output DIR --endpoints BALANCER`.
- Expected: `stored a checkpoint` within seconds. Got: the log is stored, and the checkpoint task fails for good with `compacted: voter-2 starts after index N, and voter-1 after index N` (the same N). `restore plan --archive` says `has no checkpoint`. `EpilogArchiveTaskFailing` would fire after 15 minutes.
- 40c47cac: not affected (exit 0). The control (`balance first`) passes. After an outage over `log-retention` the log never resumes either (`--gap`, exit 1), so every later write is missing from the archive.
- Cause: archive/download.go `offerSelector.checkOffer` refuses the first offer, and then accepts only the *same node name*. `runRounds` makes two calls and resets the selector. With one endpoint that is two requests, and a round-robin balancer never gives two consecutive ones to one node (the refusal closes the connection). An equal or older offer of another node is refused too.
- Untried fix: in the second round accept every offer that is not newer than `oldest`, and after a few failed rounds accept any offer (and record the gap). Skip the selection with one endpoint.

**Test.** The reproducer `archiver-behind-load-balancer-never-stores-checkpoint`, which is expected to fail.
