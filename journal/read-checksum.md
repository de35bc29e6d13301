# CRC-32C with carry-less multiplication

**Problem.** A hit verifies three checksums: a bucket of 60 bytes, a record header of about 70, and the value. They were 24% of
the profile of `GetBatch`. Go's CRC-32C aligns its input with three branches, and is one dependent chain below 504 bytes.

Million reads/s at the store's `View`, as medians of seven alternating rounds; [read-path.md](read-path.md#lookups) has the
method. Compare within a row only, because the machine's speed changed between rows.

| Variant | Case | Go's CRC | Variant |
|---|---|---|---|
| No checksum of the base's values, as a bound | Single, uniform | 5.32 | 6.01 |
| | Batch, uniform | 6.60 | 7.46 |
| AVX-512, masked load from before the input | Single, uniform | 5.32 | 5.64 |
| | Batch, uniform | 6.60 | 6.22 |
| | Batch, absent | 18.3 | 14.4 |
| **AVX-512, load and expand** | Single, uniform | 5.29 | 5.58 |
| | Batch, uniform | 7.84 | 8.66 |
| | Batch, skewed | 9.82 | 10.97 |
| | Batch, absent | 18.3 | 18.9 |
| The same, but Go's CRC below 128 bytes | Batch, uniform | 7.84 | 8.40 |

The input is padded in front with zeros to a multiple of 64 bytes, so there is one loop and no tail. A table holds the state
that each amount of padding turns into the standard initial state. Results and formats are unchanged, and other CPUs use Go's
implementation. Only an AMD Zen 4 was measured.

**Wrong guess:** that masked bytes cost nothing. The first version lost most where the input was one aligned bucket, which fits
a wait for the cache line before it. Loading from the input's first byte removed the loss.

Dropping the value checksum was never an option: damage must not give a wrong answer.

**Removed.** Commit b96a7bb has it, and d40a838 removes it. It was 55 lines of our own assembly for the check that guards every stored
byte, only some test machines would run it, and its 5% to 10% is less than this machine drifts. Run 10, without it on a quiet host,
was faster than run 6 with it for single hits.
