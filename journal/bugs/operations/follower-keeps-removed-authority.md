# A follower kept trusting an authority that had left its file

Found by an independent tester (a model).

**How it showed.** 15 s after the old authority was removed from the file of `--cluster-ca`, the follower still applied blocks that only this authority endorsed.

**Cause.** It read the file only when a stream started, and the upstream decides how long one lasts.

**Fix.** It reads the file every second, as the other nodes read their credentials. An unreadable file keeps the last authorities, and is logged. `--tls-ca` is still read once, at a start or a reload.

**Test.** `TestRunningFollowerStopsTrustingARemovedAuthority` fails on the previous release.
