# A `Txn` at the JSON gateway took six times its charge

**Found by** an independent tester (a model).

**How it showed.** One read-only `Txn` over 400,000 keys of 750 bytes raised a replica from 232 to 2,283 MiB, and ended one that was limited to 2 GiB.

**Cause.** Only `Range` has a direct encoder. Other responses went through `protojson` whole, whose buffer grows by doubling, and then into a compacted copy.

**Fix.** A response of over 1 MiB is encoded field by field, with the same library, into parts of about 1 MiB. The tester's script now peaks at 1,362 MiB, from 413. That is still about three times
the charge: the decoded values, their copy that outlives the state, and base64.

**Test.** `TestLargeJSONResponseIsEncodedInSmallParts` compares the bytes with the library's, and fails if the message is encoded whole.
