# `--help` into a full disk never ended

**Found by** an independent tester (a model), in [the fix for disk errors at a start](../storage/start-exits-after-other-disk-errors.md).

**How it showed.** `epilog put --help >/dev/full` retried until it was interrupted, and then exited 0.

**Cause.** That fix repeated the parsing of every command line, which also prints the help.

**Fix.** Only the read of a node's configuration file is repeated.

**Test.** `TestHelpFailsIfItsOutputIsFull`.
