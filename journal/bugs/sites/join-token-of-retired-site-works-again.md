# The join token of a retired site worked again once its name was reused

**Found by** an independent tester (a model).

**How it showed.** A site was retired, and another replica got its name as the label `site`. The old followers received every key again. `token list` showed their token throughout.

**Cause.** A retirement deleted no token. A join token was refused only while no entry had its site's name.

**Fix.** The commit that retires the last entry of a site deletes its join tokens. An earlier release or a restore may have retired a site and left them, so the commit that reuses the name of a retired site deletes them too.

**Cost.** Such a commit conflicts with concurrent changes of tokens, as a revocation does.

**Test.** `TestRetiringASiteRevokesItsJoinTokens` and `TestReusedSiteNameDoesNotReviveAJoinToken` fail without the fix.
