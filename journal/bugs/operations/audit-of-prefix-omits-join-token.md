# The audit of a prefix omitted a join token for every key

**Found by** an independent tester (a model). `audit --prefix secrets/` lacked the token with which a follower had copied that prefix.

**Cause.** A join token without prefixes may copy every key, but its entry got no prefix. The entry of a site of followers had none either.

**Fix.** Such a token's entry covers every key, and a site's covers what its followers may store before and after a change of that. Entries that are already stored stay as they are.

**Test.** `TestPrefixSelectsWhatLetsFollowersCopyIt`.
