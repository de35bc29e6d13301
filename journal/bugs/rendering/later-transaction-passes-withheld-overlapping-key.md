# A later allow passed a withheld deny, and an exact key waited for one that contained it

**Found by** an independent tester (a model).

**How it showed.** Under `map_dir`, `files = allow` passed the withheld `board minutes = deny`, and HAProxy allowed a path that no version allows. Under `map_str`, `example.com` waited for `my example.com`.

**Cause.** One rule, containment, stood for every lookup that `render` did not know.

**Fix.** The two cases have the same shape, so no rule on keys separates them. The kind of lookup now [comes from the format, HAProxy or `--lookup`](../../withheld-lookups.md), and an undeclared `haproxy-map` gets the rule that is safe for all of its converters.

**Cost.** Beside a withheld key, such a map holds back shorter keys with another value, and all deletions, until it gets `--lookup`.

**Tests.** `TestLaterKeyPassesAWithheldOneOnlyIfTheLookupAllowsIt`, `TestWordMapGetsNoKeyThatOverlapsAWithheldOne`, `TestBlockPassesAWithheldKeyThatContainsIt`, `TestSelectionServesWholeTransactionsAndOnlyStoredAnswers`.

**Changed test.** An independent tester (a model) judged `TestBlockPassesAWithheldKeyThatContainsIt` **weaker**. It passes through `--lookup exact`, and the default now withholds more, as the manual says.
