# `/v1/authorize` admitted everyone for a prefix that resembled no list

**Found by** an independent tester (a model).

**How it showed.** `deny=banned/` admitted an address under `block/`.

**Cause.** An empty prefix was refused only if a search found a list one typing error away, or further down.

**Fix.** The search is deleted. A list has a guard for network keys, an address, or an earlier acceptance. The first form of this rule failed every request at an upgraded node whose list was empty, so a node that has data but no record of lists accepts what its proxies ask for during ten minutes.

**Cost.** A new node answers 503 for an empty list without a guard. A wrong prefix that is in use at the upgrade stays accepted.

**Tests.** `TestAuthorizeTellsAnEmptyListFromAMisspelledOne`.

**Changed test.** An independent tester (a model) judged `TestAuthorizeTellsAnEmptyListFromAMisspelledOne` as strict, for the new rule.
