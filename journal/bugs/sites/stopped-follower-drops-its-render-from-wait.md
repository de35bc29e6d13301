# Stopping a follower unregistered its rendered files

**Found by** an independent tester (a model).

**How it showed.** After `systemctl stop epilog-follower`, `--wait` passed while nginx kept its old routes.

**Cause.** The last report ended the registration, with its renderers.

**Fix.** A follower with a registered file that has no `--ephemeral` does not leave. It fails checks until it returns or its own `--ephemeral` has passed, as one that has crashed does.

**Cost.** Removing such a server takes `site forget-render` first, or fails the checks for 5 minutes.

**Rejected.** Keeping it until `forget-render`, without a timeout: a follower's `--ephemeral` promises that a lost server stops failing checks, and no node could then take the command. Counting ephemeral renderers too: the containers of a pod get SIGTERM together, so each termination could fail waits.

**Test.** `TestRenderedFileOutlastsItsFollower`.
