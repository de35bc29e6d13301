# The dashboard's banner for a write outage scrolled out of view

**Found by** an independent tester (a model).

**How it showed.** Further down the page, nothing showed that writes had stopped.

**Cause.** Only the banner about the serving node was pinned.

**Fix.** Both are pinned, one above the other.

**Test.** `TestDashboard`, in "without a majority, writes are unavailable and nobody leads".
