# A canonical network after `feed-2027:` was refused as misspelled

**Found by** an independent tester (a model) of the fix for hexadecimal namespaces, which had caused it.

**Cause.** The longest suffix decided, and with the year as its first group it had host bits.

**Fix.** A suffix is accepted if it is one group and a canonical network of clients. The tester also saw that `deny/ip-2A01:4f8::1` is accepted, as in 40c47cac, although no lookup finds it. That stays a known issue.

**Test.** `TestMisspellingIsFoundAfterAnyNamespace`.
