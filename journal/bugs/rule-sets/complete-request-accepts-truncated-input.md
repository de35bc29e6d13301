# An HTTP request with `complete` accepted a truncated input

**Found by** an independent tester (a model).

**How it showed.** The example request of the API reference, with 1 of 1,001 keys, deleted the other 1,000. `apply` refuses that input.

**Cause.** The checks ran only if the request had `confirmed`.

**Fix.** `confirmed` defaults to `{}` for every complete transaction, also with `restored_index`, which used to exclude it.

**Cost.** A program that relied on the old default must send `confirmed`.

**Test.** `TestCompleteRuleSetNeedsConfirmationOfATruncatedInput`. The access table sent such a request, and now confirms it.

**Wrong guesses and rejected options.** I first gave `/v1/ruleset/check` the same default. That endpoint promises only the verdict of guards and freezes, and the access table showed the change.
