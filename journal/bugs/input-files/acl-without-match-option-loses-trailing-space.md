# An ACL file lost its trailing spaces without a match type

**Found by** an independent tester (a model).

**How it showed.** `"bot "` in `agents.acl` was stored as `bot`.

**Cause.** The refusal applied only with `--haproxy-match`.

**Fix.** It applies to every line of an `.acl` file that is not an address or a network.

**Cost.** Such a file with stray spaces needs a correction, or `--format=list`.

**Test.** `TestACLFileWithoutAMatchTypeNeverLosesATrailingSpace`.
