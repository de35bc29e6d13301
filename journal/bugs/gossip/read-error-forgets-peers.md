# A read error at the start made a node forget its peers

A developer (a model) found it by reading. It was shown in a Go test only: a node never contacted a peer that only its `peers.json` named.

**Cause.** The file was read once. After an `EIO` the node ignored it, and its first save replaced it.

**Fix.** The node repeats the read before each attempt to rejoin. A save first renames an unread file to `peers.unread.json`, so a lasting error does not prevent saving.

**Test.** `TestRememberedPeersOutlastAReadError`.

**Cost.** While both files are unreadable, the node saves no peers, and logs that.
