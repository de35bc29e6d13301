# A guard missed an IPv6 address after `ip-`, and refused a public one

**Found by** an independent tester (a model) of the fix for numeric namespaces. `deny/ip-2001:db8::1` passed `--protect 2001:db8::/32`, as in 40c47cac. That fix had also made `v6/2404:6800:2600::1` count as `2600::1`.

**Cause.** The namespace took the address's first group with it, and the rest still parsed. The other readings did not ask whether any namespace preceded the address.

**Fix.** A longer suffix that a client could have wins. An address that follows a slash has no numeric namespace.

**Test.** `TestNetworkIsFoundAfterAnyNamespace`, `TestOnlyAnAddressAfterAWordHasOtherReadings`.
