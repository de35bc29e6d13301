# During an upgrade, valid requests with `complete` got status 400

**Found by** an independent tester (a model).

**How it showed.** The retry of a committed request at a node of the other release was "a different request". An old leader refused `restored_index` through a new node.

**Cause.** The fix for truncated inputs let the receiving node add an intent. That is part of the digest, and the old leader refuses it beside `restored_index`.

**Fix.** The leader adds the default intent, and leaves it out of the digest. Nodes forward what they did before.

**Cost.** A truncated input passes until the leader is upgraded. From then on it is refused through nodes of both releases.

**Test.** `TestCompleteRuleSetHasTheDigestOfEarlierReleases`.

**Wrong guesses and rejected options.** The node could send the old digest as a `ChangeDigest`, but a leader does not record the false condition of such a request.
