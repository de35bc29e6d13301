# `keep_versions` let a transaction put a `ttl` on a rule set's permanent key

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** A transaction with that member and such a put succeeded, where the same put alone was refused.

**Cause.** The rule took any new mark for a publication.

**Fix.** It looks for the record of owners, which only a publication writes.

**Test.** `TestKeepVersionsDoesNotLetAPermanentKeyExpire`.
