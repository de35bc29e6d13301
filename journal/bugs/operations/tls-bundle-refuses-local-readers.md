# A TLS bundle refused anonymous reads on loopback

**Found by** an independent tester (a model). After `init --tls`, `anonymous-read` had no effect, and `/metrics` needed a token on loopback.

**Cause.** The right came from the address of the listener, which that bundle binds to every address.

**Fix.** At such a listener, each protocol decides by the address to which the client has connected. So a client gets what it would get from a listener on loopback.

**Test.** `TestWildcardListenersAdmitLocalReaders`.
