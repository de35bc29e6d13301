# A full read budget refused a Redis write, and broke a scan in mid-page

**Found by** an independent tester (a model).

**How it showed.** While 16 slow downloads filled a token's read budget, its `MULTI` of 3,000 `SET`s got `overloaded`. Its scan of small values and then a large compressed one
got the status 200 and a broken connection; the third release returned that page.

**Cause.** The replies of a write were charged to reads. A scan reserved a value's memory only when it reached it, and a response that has started cannot report an error.

**Fix.** Those replies are charged to the Redis writes. A scan, also of a kept version, ends its page with a cursor before the refused value, so the next request can get `overloaded`.
`POST /v1/read` and the rollback preview have no cursor, so they reserve their largest value before they start.

**Tests.** `TestReadsDoNotRefuseALargeWrite` and `TestRefusedValueBreaksNoResponse`. No test refuses a scan of a kept version in mid-page.

**Cost.** A page can be shorter than its limit. `POST /v1/read` looks up each key twice, and the preview scans its prefix once more.
