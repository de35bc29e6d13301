# Keys with an IPv6 port or range were refused as misspelled

**Found by** an independent tester (a model) of the fix for hexadecimal namespaces, which had caused most of it. `upstreams/be-[2001:db8::1]:443` was refused, with advice for another address.

**Cause.** Without its brackets the port became a group, and a range's hyphen passed for the end of a namespace.

**Fix.** Neither a port after a bracket nor an address after an address and a hyphen is judged.

**Test.** `TestMisspellingIsFoundAfterAnyNamespace`.
