# A node that restarted while DNS failed refused every write

**Found by** an independent tester (a model).

**How it showed.** The voters had host names, and the DNS server answered SERVFAIL. A restarted site or voter became ready, but answered each write with `no_quorum`, although the other nodes accepted writes.

**Cause.** The last result for a name was only in memory. Replication has its own saved peers, but Raft and forwarded writes use the voters' names.

**Fix.** The node keeps the last result for each voter's name in `voter-addresses.json`, and starts with it. It still looks every name up at once.

**Failed attempt.** Falling back to the address that a live voter advertises through membership needs no file. It worked for one restart. In a rolling restart with a silent DNS server, the last voter and the site still refused writes.

**Cost.** One small file, only where voters have host names. It is not synced. A node that has never resolved a name, or has lost the file, needs DNS for writes.

**Test.** `TestVoterAddressesSurviveARestartWhileLookupsFail`.
