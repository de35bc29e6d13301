# A write to another list made an empty deny list refuse everyone

**Found by** an independent tester (a model).

**How it showed.** One put under a similar or deeper prefix made `/v1/authorize` answer 503 for an empty list that it had been serving.

**Cause.** The node remembered only lists in which it had seen an address, and took any one key as evidence of a misspelling.

**Fix.** The node remembers every prefix that it accepts. A node that first meets an empty list beside such a key, at its upgrade for example, still needs a guard.

**Cost.** A misspelled prefix that is first used while the right list is empty stays accepted.

**Tests.** `TestAuthorizeTellsAnEmptyListFromAMisspelledOne`.

**Ported script.** Each list of the script first gets an address, because [a prefix that has never had one or a guard](authorize-admits-everyone-for-unrelated-prefix.md) is refused. An independent tester (a model) saw it pass, and judged it **weaker**: the original's lists, which were always empty, now get 500 by design.
