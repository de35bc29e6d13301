# A token that was created again could not write

**Found by** an independent tester (a model). A token with a write rate of 10 put 50,000 keys. It was revoked, and created again with a rate of 100,000. Its writes were still refused.

**Cause.** The leader kept the debt in seconds, by the token's name.

**Fix.** The debt belongs to the token's creation time, and a token with another one starts without any. A rotation also starts afresh, and only an administrator can rotate.
Converting the debt to the new rate was rejected, because a small increase would still lock the new token out for hours. It costs nothing.

**Test.** `TestTokenCreatedAgainOwesNoWriteRate` failed at 9de40e7.
