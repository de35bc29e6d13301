# A revoked token kept downloading a backup

Found by an independent tester (a model).

**How it showed.** After `token rotate --grace 0`, a slow download with the old secret received 23 of 24 MiB, and blocked every other backup at that node.

**Cause.** Each streaming route had to check its token itself, and the backup did not. A wait ended with its token only if the request named a `timeout`.

**Fix.** The one function that writes a response checks the token before each piece after the first 64 KiB, so no route can forget. That also covers a large value and a relayed response.
Small writes pass, so that a watch can still send its error. The fleet's waits and `verify` end with their token also at the default timeout.
A timer for every request was rejected, since it would cost each small read.

**Tests.** `TestLongResponsesEndWithTheirToken` and `TestWaitsWithTheDefaultTimeoutEndWithTheirToken` fail on the previous release.
