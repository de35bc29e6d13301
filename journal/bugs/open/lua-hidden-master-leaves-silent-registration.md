# With `hidepid`, a new `cache_directory` leaves a silent registration

**Found by** an independent tester (a model). 40c47cac's module does not register.

**How it shows.** With `hidepid=2` and workers that are not root, a reload with another `cache_directory` fails every wait for the prefix until `site forget-render`.

**Cause.** `compute_instance_id` includes the cache's directory if the master is hidden. The two IDs report side by side, so neither succeeds the other.

**Untried.** Use the master's process ID in place of the directory.
