# A freeze of a prefix that is not UTF-8 froze other keys

**Found by** an independent tester (a model).

**How it showed.** `freeze --prefix` with a Latin-1 byte exited with 0, and puts under that prefix still committed. Guards, marks and tokens changed their prefixes alike, and the audit named such keys wrongly.

**Cause.** The client's JSON encoder replaced invalid bytes with U+FFFD.

**Fix.** The client refuses such a prefix, also in `rollback --freeze`, which the first fix missed. The audit quotes a subject that is not UTF-8, with escapes.

**Rejected.** Base64 members: the stored records hold their prefix as JSON text, so an older leader would enforce another prefix without a word.

**Test.** `TestAdministration` in package `client`, and `TestOverriddenKeysAreNamedAndSelectedExactly`.
