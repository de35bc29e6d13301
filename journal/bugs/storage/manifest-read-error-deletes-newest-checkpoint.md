# One read error on the newest manifest deleted its checkpoint

An independent tester (a model) found it. The only voter's log had damage that its newest checkpoint covered, and one read of that manifest failed at the start. It deleted the checkpoint, and lost all 52 acknowledged keys.

**Cause.** The [earlier fix](unreadable-manifest-drops-log.md) required only a replay without an error, which an empty or shortened log gives too. If the catalog was also unreadable, the start rewrote it without the unread manifest.

**Fix.** Recovery omits an unread manifest only if the catalog lists a readable one after it, or the replay has passed its certificate. Otherwise the store is provisional. The catalog is rewritten after that check.

**Tests.** `TestUnreadableManifestStaysIfTheLogEndsBeforeIt`, `TestIntactLogReplacesAnUnreadableManifest`.

**Cost.** A node whose newest manifest is unreadable and not yet certified starts empty even with an intact log, until it can read that file or an operator moves it away.
