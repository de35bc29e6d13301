# The history of a large apply timed out if many sites had overrides

Found by an independent tester (a model).

**How it showed.** With 17-key overrides at 300 sites, `history --prefix` failed after 64 s once 200,000 keys were applied. It was a regression from the `overridden` field.

**Cause.** Each changed key opened a scan in each override of over 16 keys.

**Fix.** The changed keys are sorted in batches of 4 MiB. Each override is joined with a batch, and each side skips to the other's next key. The same history takes 0.3 s. The search of one page also ends after 10 s.

**Cost.** Entries that the search has not reached by then lack `overridden`. No test reaches that timeout.

**Test.** `TestSearchOfALargeOverrideMatchesAModelWithFewScans`.
