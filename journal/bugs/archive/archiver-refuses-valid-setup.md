# The archiver exited at a foreign file, and at valid forms of `credential_process`

Found by an independent tester (a model).

**How it showed.** A `.DS_Store` or a directory marker in `cluster/` counted as another cluster. A command with quotes or without arguments gave "S3 needs credentials", and while a command failed, requests had no signature.

**Cause.** Every name counted as a claim. The S3 library splits the command at spaces, and its chain of providers discards errors.

**Fix.** Only a name with the form of a cluster's ID is a claim. The command runs in the shell with a timeout, and every failure of a provider is returned.

**Tests.** `TestForeignFilesAreNoClaim`, `TestCredentialProcess`.
