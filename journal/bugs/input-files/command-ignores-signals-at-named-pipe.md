# A command that read a named pipe ignored SIGINT and SIGTERM

**Found by** a developer (a model), on real processes.

**How it showed.** `timeout 5 epilog diff` of an input with a named pipe was still running ten minutes later.

**Cause.** The signals only cancel a context. Standard input followed it, but a path was opened and read directly.

**Fix.** A named pipe or a device is read as standard input is.

**Test.** `TestInterruptEndsACommandThatReadsANamedPipe`.
