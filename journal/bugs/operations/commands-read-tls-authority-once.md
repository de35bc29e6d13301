# A running command kept the first content of --tls-ca

**Found by** an independent tester (a model). `render` kept installing data from a node whose authority had left the file. The archiver and followers had the same defect.

**Fix.** The file is read for each request, as the token's is. Once it differs, requests use new connections; an open stream continues.
A callback that verifies the certificate was rejected: Go does not give it the host if that is an IP address, so the name would go unchecked.

**Test.** `TestClientTrustsThePresentContentOfItsAuthorityFile`.
