# A reload of HAProxy lifted a confirmed block

**Found by** an independent tester (a model).

**How it showed.** `put --wait` passed while HAProxy was loading a reload. The new process admitted the address for 0.4 s.

**Cause.** The old worker accepted the change, and its socket does not show that another process has already read the file.

**Fix.** After each installation, `render` confirms it only once Linux's process table shows no such process: a master that does not handle SIGUSR2, a later worker of that master, or a process with `-sf`. The master socket was rejected because the recipe does not name it, and HAProxy may have no master. **Not fixed** where `render` cannot see HAProxy's processes; it then logs a warning. A block that is served but not yet in the file, and so not confirmed, is still lifted until the repair.

**Cost.** One pass over the process table for each installation. `--wait` lasts as long as a reload.

**Tests.** `TestWaitFailsWhileAReloadHasReadAnEarlierFile` with HAProxy 2.6, and `TestHAProxyReloadIsFoundInEachProcessModel`. The model of HAProxy 3.1 has not been run against that program.
