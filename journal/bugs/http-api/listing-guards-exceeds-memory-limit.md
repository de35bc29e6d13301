# Listing guards took a node far past its memory limit

**Found by** an independent tester (a model).

**How it showed.** One team had 40 guards with schemas of 500 KB. Another token, which could see none of them, sent 200 concurrent `GET /v1/guards`. A replica with a limit of 512 MiB reached 2,051 MiB.

**Cause.** Each request decoded the whole table without a reservation, and filtered afterwards.

**Fix.** Every list of a table filters by the record's key, and reserves three times the size of the rest before it decodes any. The check of a rule set decodes only the guards that it matches,
and a put of a misspelled network only those of its own key. The list of freezes reads the audit once for each transaction, not for each freeze.

**Cost.** Large lists wait for the memory budget of reads, and one beyond it is `too_large`.

**Tests.** `TestListReservesOnlyTheRecordsThatTheCallerMaySee`, `TestNoRequestAtItsLimitStopsASmallLeader`.
