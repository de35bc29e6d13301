# A misspelled address passed after some namespaces

**Found by** an independent tester (a model).

**How it showed.** `feed:::ffff:192.0.2.7` and `block-::ffff:192.0.2.7` were accepted, and blocked nobody.

**Cause.** Only a slash, or a word with a letter beyond `f` and a colon, ended a namespace.

**Fix.** If that finds nothing, the longest suffix after any separator that parses in some spelling decides. Suffixes that resemble a version or a cache key, such as `build-24.01.15.1` and `orders-2024::0001`, stay accepted.

**Cost.** A scan of the last 64 bytes of each put key that has no network. `ip-10.1.2.3/24` is now refused, as `ip/10.1.2.3/24` was.

**Test.** `TestMisspellingIsFoundAfterAnyNamespace`.
