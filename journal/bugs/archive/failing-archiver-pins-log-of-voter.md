# A failing archiver made a voter keep its log

Found by an independent tester (a model). A regression from 40c47cac.

**How it showed.** A location took segments and refused the first checkpoint. With `log-retention 10s`, the endpoint's directory grew to 795 MB in 8 minutes, for 30 MB of data.

**Cause.** Each retry asked for the oldest checkpoint and renewed its lease. So it stayed the oldest, and the node kept the log after it, for up to 6 hours.

**Fix.** Once storing an offered checkpoint has failed for 2 minutes, the archiver asks for the newest, and the earlier leases expire. The limit is a time and not a count, because the first three retries take 7 s, and so short a fault must not lose states.

**Cost.** If the location refuses checkpoints for longer after a restore, the first states of that history become a recorded gap. A restart of the archiver starts the 2 minutes again.

**Test.** `TestFailingUploadStopsRequestingTheOldestCheckpoint`.
