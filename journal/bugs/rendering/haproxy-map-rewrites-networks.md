# `haproxy-map` changed its keys if every one was a network

**Found by** an independent tester (a model), in the code.

**How it showed.** A real HAProxy's `map_str` and `map_sub` missed the key `::/8`. The file lacked `192.0.2.1/32` beside `192.0.2.1`, and did not list the longest key first.

**Cause.** Such a rule set was written for `map_ip`, although the manual names only `haproxy-ip-map` for that lookup.

**Fix.** That special case is gone, with the part of a test that used `haproxy-map` for `map_ip`. The changelog has the step.

**Tests.** `TestHAProxyMapTreatsNetworksAsText` on the real program, and `TestHAProxyMapPutsSpecificKeysFirst`.
