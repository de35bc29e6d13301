# An embedding program panicked on a full disk, and could read a damaged value

An independent tester (a model) found it, in both forms.

**Cause.** To make room for a snapshot, the store truncated chunks that the program's `Bytes` still mapped. And a value was verified only at its lookup, although the kernel can read its page again later. A slow HTTP download had the same gap.

**Fix.** The store drops its own references and removes the files, whose space returns when the last reader is done. `Bytes` keep the checksum of the verified value, and check it at each use. HTTP withholds the last piece of a value whose copies differ from it.

**Rejected.** Reusing the stored checksum would save one pass, but that of a small value also covers its record's header and key.

**Tests.** `TestHeldValueOutlivesDiscardedState`, `TestHeldBytesReportLaterDamage`, `TestValueThatChangesDuringAResponseAbortsIt`.

**Cost.** An embedded lookup computes one more CRC-32C of the stored value, and each use one more, or two for `Borrow` and `WriteTo`. `GET /v1/kv` computes two more. A program that stores `Bytes` delays the repair of a full disk.
