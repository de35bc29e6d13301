# Followers that were each other's fallback passed a request in a loop

**Found by** an independent tester (a model).

**How it showed.** Their replica became unreachable, and each followed the other. One `epilog status` then took a connection for each hop, until 487 of 618 local reads failed.

**Cause.** Nothing kept a follower from selecting one below it, or itself, and its calls had no hop limit.

**Fix.** Each status names the followers above its sender, and a follower refuses an upstream that names it. Two may select each other at once, so each call also names the followers that it has passed.

**Cost.** About 16 bytes per follower of a chain in each status and request. A follower polls one below it only every second. A follower of the previous release forwards neither list, so a cycle through one goes unnoticed.

**Test.** `TestFollowersThatAreEachOthersFallbackFormNoCycle` and `TestNoFollowerPassesACallOnTwice`. The first version of the former passed without the fix, probably because it wrote before the cycle had formed.
