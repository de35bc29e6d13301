# A restore at the time that `history --json` printed included the change

Found by an independent tester (a model).

**How it showed.** A plan at the exact time of a `del --prefix` had no keys. The table's time worked only because it is truncated to seconds.

**Cause.** A target time was inclusive.

**Fix.** It is exclusive, in the retention too.

**Cost.** The state of a backup is at its header's time plus a nanosecond. The drill and the model tests asserted the inclusive rule, and now assert both sides of the new one.

**Test.** `requireRandomReplays`, in `TestOverlappingArchiversMatchTheModel`.
