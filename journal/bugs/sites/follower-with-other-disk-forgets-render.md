# A follower with an old disk, or a new one at another upstream, forgot its rendered files

**Found by** an independent tester (a model).

**How it showed.** `render` was dead, and `--wait` passed once the follower had returned.

**Cause.** Only an empty directory asked for the files of its predecessor, and only the current upstream's own table answered.

**Fix.** [Every start asks](../../follower-succession.md), and the upstream answers from all nodes that have followers of the site. The revision of the registry's file tells an old directory from one that has unregistered a file since.

**Cost.** One call at each start. Until it succeeds the follower serves reads, but confirms no rendered file. With a join token it needs a majority of the voters, as the wait itself does.

**Test.** `TestRenderedFileOutlastsItsFollower`.
