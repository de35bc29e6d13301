# Voters that reloaded together waited 6 s without a leader

**Found by** an independent tester (a model). It was a regression of the fix for requests that had just begun.

**How it showed.** Under a steady flow of slow HTTP requests, SIGHUP to all voters stopped writes for 7.1 s, against 1.4 s before.

**Cause.** A third wait for open requests followed the transfer of leadership, after which a voter no longer campaigns.

**Fix.** That wait is gone. It existed for requests that begin while a leader lets a large transaction commit, so that step now precedes the second wait and the last check. The tester's script measured 1.1 s.

**Cost.** A request that begins during the last check or the transfer has half a second, as in 40c47cac. A leader can wait for a large transaction twice.

**Test.** `TestVoterDoesNotWaitForRequestsAfterTheLastCheck`. Its first version compared error messages, which are the same for a timeout and a handover.
