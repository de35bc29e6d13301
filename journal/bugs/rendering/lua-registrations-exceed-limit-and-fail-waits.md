# The registrations of 45 nginx servers failed every wait

**Found by** an independent tester (a model), in a review of the Lua module's registration. It was a regression.

**How it showed.** 45 servers with three prefixes each exceeded the 128 renderers of a node. The overflow record had the empty prefix, so unrelated waits failed too.

**Cause.** One limit bounded both the table and the status that peers poll, and it was sized for files.

**Fix.** The table holds 1,024 records. Past 128, the status has one entry for each token, prefix and site, with their lowest index and any failure, which decides a wait as all of them would. Only raising the limit was rejected, because the decoder of 40c47cac refuses a list of over 256.

**Cost.** Such a status names one failing server of a group at a time. A follower's upstream stores only those entries, and stores them again when another server is the last. A follower that loses its data directory recovers only those. A report takes time in proportion to the table, and a new registration to its square. Neither was measured at the limit.

**Tests.** `TestManyRenderersOfOnePrefixAreListedAsTheOneFurthestBehind`.
