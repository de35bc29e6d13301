# A guard misread an IPv6 address after a numeric namespace

**Found by** an independent tester (a model).

**How it showed.** `tenant:42:2001:db8::1` passed `--protect 2001:db8::/32`.

**Cause.** `42:2001:db8::1` is an address too, and the guard checked only that reading.

**Fix.** It also checks a shorter reading if no client could have the longer ones, or if that is public and follows only decimal numbers.

**Cost.** A public address with a decimal first group is refused if its remainder overlaps a protected public network. A namespace such as `2a00:` is still read as part of the address. `--network-keys` has no ambiguity.

**Test.** `TestProtectedNetworkIsFoundAfterANumericNamespace`.

**Wrong guesses and rejected options.** Checking every suffix would refuse `2a01:4f8:fd12::/48` for a protected `fc00::/7`.
