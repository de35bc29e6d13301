# An etcd client with a 4 MiB limit loops on a larger revision

**Found by** an independent tester (a model), in the manual's limits.

**How it showed.** npm's `etcd3`, with gRPC's default limit, reconnects again and again at a revision of over 4 MiB. It skips nothing, but makes no progress.

**Cause.** The client refuses the message. Its request does not state the limit, and its reset of the stream gives no reason.

**Fix.** None. Each option was worse:

- Splitting the revision without being asked. A client that does not know `fragment` applies each part, so it acts on half of a rule set, and resumes after the
revision with the rest lost.
- Canceling the watch as compacted after a few reconnections. The client then reads the prefix again, and that response is larger still.
- Compressing the message. gRPC applies its limit to the decompressed size.

etcd 3.7 has the same limit. It refuses requests of over 1.5 MiB, but a `DeleteRange` of five values of 1 MB failed a watch with `prev_kv` and a limit of 4 MiB in the same way.
etcd 3.7.4 failed it without `prev_kv` too: at one `DeleteRange` of 128,000 keys, and at the replay of five separate puts of 1 MiB, which it sends as one message.

No server can avoid it. A revision is either one message, which this client refuses, or several, of which it takes the first for the whole revision.

**Test.** `TestWatchOfALargeRevisionWithGRPCsDefaultLimit` is expected to fail. `TestNoClientSkipsARevisionOverGRPCsDefaultLimit` shows that nothing is skipped.
`TestLargeRevisionFailsAWatchWithGRPCsDefaultLimitAsInEtcd` gets the same error from etcd and from Epilog.
