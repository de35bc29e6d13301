# The API could enrol a site that was retired for good

**Found by** an independent tester (a model).

**How it showed.** The commands' manual said that a retired name cannot return. `POST /v1/sites` with a `revoked_before` time brought it back, and a certificate issued after that time was valid again.

**Cause.** The check of the revocation time came before that of the retirement, by design.

**Fix.** A retired name is refused, whatever the request holds.

**Test.** `TestAdministration` in package `client`.
