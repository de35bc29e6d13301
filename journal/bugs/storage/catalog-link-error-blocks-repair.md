# A catalog that could not be linked blocked a repair

An independent tester (a model) found it. A site without an intact manifest, whose catalog belonged to root, failed every snapshot with `operation not permitted`.

**Cause.** An [earlier fix](../catch-up/provisional-store-overwrites-catalog.md) keeps the old catalog as a hard link, which `fs.protected_hardlinks` refuses for another user's file.

**Fix.** If the link fails, the store copies the file.

**Test.** `TestProvisionalStoreCopiesACatalogThatItCannotLink`.
