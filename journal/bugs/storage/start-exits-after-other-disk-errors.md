# Some transient disk errors still ended a start

**Found by** a developer (a model), by reading.

**How it showed.** A node exited after `EIO` on `epilog.yaml` or its TLS certificate, and after `EUCLEAN` or `EBADMSG` on its store. It deleted nothing. The other files of the bundle were already retried.

**Cause.** Only `node.Open` was repeated, and only `EIO` counted as an I/O error.

**Fix.** One retry loop covers all three steps. `fsutil.IsIOError` lists the errors of the file system and the block layer, and the store treats them all like `EIO`.
A missing file, a lack of permission and a read-only file system still end the start, since they are usually mistakes in the configuration.

**Tests.** `TestFileSystemErrorsDoNotEndAStart`, `TestReadErrorInTheBundleNeedsNoRestart`, `TestUnreadableTLSCertificateDoesNotFailTheStart`.
