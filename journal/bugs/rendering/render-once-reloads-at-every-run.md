# `render --once` reloaded at every run if its reload set the file's group

**Found by** an independent tester (a model), in the change that put the file's change time into the record of reloads.

**How it showed.** With `chgrp` or `chmod` in `--reload`, each run on an unchanged prefix reloaded nginx and added a line to that record.

**Cause.** The record had the change time from before the command, which those commands update.

**Fix.** It has the one from after the command.

**Cost.** `--once` misses a file that is moved away and back while its own reload runs. Two such commands on one file still make each other reload.

**Test.** `TestSingleRunAllowsForAReloadThatUpdatesTheChangeTime`. The tester's script passes.
