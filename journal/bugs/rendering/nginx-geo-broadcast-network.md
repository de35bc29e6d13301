# A bogon list stopped nginx from starting

**Found by** an independent tester (a model).

**How it showed.** With `255.255.255.255/32` in an `nginx-geo` file, nginx could neither reload nor start.

**Cause.** nginx uses that address as its parser's error value, and accepts it only as a bare address.

**Fix.** The formatter writes the bare address. If the prefix has both spellings, the bare one already took precedence.

**Test.** `TestNginxGeoWritesTheBroadcastNetworkAsAnAddress`. `TestNginxGeoAgreesWithLookups` and `TestHAProxyIPMapAgreesWithLookups` now load the
special-purpose ranges of RFC 6890 into the real programs.
