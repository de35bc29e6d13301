# A template's networks were compared as text

**Found by** an independent tester (a model).

**How it showed.** An invalid value at 127.0.1.15 withheld the later block of 127.0.1.1. And an "allow" for 127.0.0.0/8 passed a withheld "deny" for 127.0.1.0/24.

**Cause.** For a template and for `haproxy-map`, a key covered those that contain its text.

**Fix.** A key that is a network covers its parts and nothing else, in every format. With a socket, `render` also asks HAProxy whether every lookup is exact. One form [stays open](../../withheld-transactions.md#what-no-rule-can-decide).

**Cost.** None.

**Tests.** `TestNetworksOfATemplateAreComparedByRange`, `TestExactMapGetsAKeyThatAWithheldOneContains`.
