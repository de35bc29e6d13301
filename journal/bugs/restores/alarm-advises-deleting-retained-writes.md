# An alarm's advice would have destroyed retained lost writes

**Found by** a developer (a model), by reading.

**How it showed.** If the backup of a retained state did not fit, the alarm said to run `epilog backup --allow-stale` and empty the data directory. That backup holds the current state, not the retained one.

**Cause.** One message served the state that the node still serves and the retained one.

**Fix.** For a retained state it says to free space and keep the directory.

**Test.** `TestAlarmForARetainedStateAdvisesKeepingTheDataDirectory`.
