# A guard missed the network in `tenant:42:block:0.0.0.0/0`

Found by an independent tester (a model).

**How it showed.** That key passed `--min-prefix-length` and `--protect`, and lookups then matched every address. A misspelled address passed there too.

**Cause.** A namespace ended at its first word of only hexadecimal digits, such as `42` or `feed`.

**Fix.** It ends with the last word that cannot be part of an address. If the rest is no network, a guard takes the longest canonical one that follows any separator, as in `feed:0.0.0.0/0` or `block/ip-0.0.0.0/0`.

Testing every suffix was rejected: `2a00:2001:db8::/48` would overlap a protected `2001:db8::/32`. So an IPv6 address directly after a hexadecimal word, as in `tenant:42:2001:db8::1`, was still read with that word, until [a later fix](guard-misreads-ipv6-after-numeric-namespace.md). A guard on the lookup's own prefix has no such ambiguity.

**Cost.** A guard with these rules scans the last 43 bytes of a key that has no network.

**Tests.** `TestNetworkIsFoundAfterAnyNamespace`, and two more prefixes in `TestEverySpellingIsCanonicalOrReported`.
