# While DNS failed, `restore` did not notice that the old cluster had a leader

**Found by** a developer (a model), by reading.

**How it showed.** Three voters had host names, and the DNS server answered SERVFAIL. Two of them ran and accepted writes. `epilog restore` replaced the third one's data without asking, and exited with 0.

**Cause.** The check skipped each voter whose name did not resolve, and took that for silence at an address that the plan replaces.

**Fix.** It asks, or exits with code 6, if the unresolved voters are a majority of the former ones. Any other majority includes a voter that was asked, and that relays to its leader.

**Cost.** Such a restore needs a confirmation, also when the voters have stopped.

**Test.** `TestVotersWithoutAnAddressMayStillRun`.
