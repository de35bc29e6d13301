# A follower that lost its data recovered one renderer for each group

**Found by** an independent tester (a model). It is a regression from the grouping of renderers: before, every wait failed past 128.

**How it shows.** A follower with 135 registrations loses its data directory, one nginx hangs, and `--wait` passes. With 120 it fails.

**Cause.** `registry.ListFiles` stores the entries of the follower's status, which `describeRenderers` has merged, and `addRecoveredFiles` restores only those.

**Fix.** Past 128 renderers, a follower's entry also has the compressed list of all of them, which other nodes store and pass on without decoding it. A member count was rejected: a new server would stand in for a hung one, and no name could be shown or forgotten.

Reading the code showed two more of the kind. Of several containers that share an output, only one was recovered. And a renderer's first report added a record beside the recovered one for 3 s, so a table that was over half full overflowed, which failed waits until `site forget-render`. The report now takes that record over.

**Cost.** Each poll of such a follower encodes and carries the list, which was not timed. An upstream of 40c47cac does not keep it. If the token gets another name while the directory is lost, the recovered names must be forgotten.

**Test.** `TestFollowerRecoversEveryRenderer`. Its first version reported only after those 3 s, and so passed without that part of the fix.
