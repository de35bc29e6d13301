# `/v1/authorize` refused everyone for an empty list, and admitted everyone for the token's prefix

**Found by** an independent tester (a model).

**How it showed.** After the upgrade of its node, nginx answered 500 to every client while the list was empty. With `deny=edge/` for the list `edge/block/`, a token for `edge/` got 200.

**Cause.** The node required evidence that a prefix is a list. An upgraded or new node has none for an empty list, and the token's rights were no such evidence. A test had been given a guard to pass.

**Fix.** The burden is reversed: an empty prefix is refused only if the addresses are further down, or under a spelling one typing error away. The rule on rights is gone, and the test is as it was. The log was rejected as evidence, because it covers minutes. A wrong prefix that resembles no list cannot be told from an empty list, and is admitted.

**Cost.** About a thousand lookups a second for each list that the node has only seen empty.

**Tests.** `TestAuthorizeTellsAnEmptyListFromAMisspelledOne`, `TestProxiesBlockAndUnblockThroughAuthorize`.
