# The archive's history omitted the sites if over 1,000 overrides ended at once

Found by an independent tester (a model).

**How it showed.** One request ended two overrides at each of 900 sites, and `history --archive` showed "overlay unset" without a site.

**Cause.** Records above 192 KiB are staged, and the search read only those of the commit.

**Fix.** For a removed entry whose record the commit lacks, it reads the fragments from the last, as long as they have records.

**Cost.** A few more page reads for such a removal.

**Test.** `TestHistoryNamesTheSitesOfAStagedRecord`.
