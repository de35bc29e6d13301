# Followers with one name adopted each other's rendered files

**Found by** an independent tester (a model).

**How it showed.** Two upgraded followers with one name restarted together below 40c47cac. Each wait then failed for a file of the other. It was a regression of the fix that lets every start ask for its succession.

**Cause.** 40c47cac answers with the files of every silent namesake, because only an empty directory used to ask.

**Fix.** Only a new directory takes an answer in that format.

**Cost.** Below 40c47cac, an old copy of a directory does not recover newer files, as in that release.

**Test.** `TestOnlyANewDirectoryAdoptsTheFilesThatAnOldUpstreamLists`.
