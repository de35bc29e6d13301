# Each expiry at a scoped follower replaced HAProxy's whole map

**Found by** an independent tester (a model).

**How it showed.** With 300,000 entries and two expiries a second, blocks took seconds.

**Cause.** `render` knows an expiry by its author, and a scoped follower got no authors.

**Fix.** The upstream passes that one constant on. Taking every transaction of deletions for an expiry was rejected, because an operator's must stay whole.

**Cost.** A scoped follower learns which indexes are expiries, also outside its scope, and gets 8 bytes for each.

**Tests.** `TestFilterKeepsOnlyTheAuthorOfAnExpiry`.
