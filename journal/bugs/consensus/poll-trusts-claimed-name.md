# A poll trusted the name that its responder claimed

**Found by** an independent tester (a model).

**How it showed.** It was read in the code and shown in a test. The holder of one replica's key, at the address of another node, could answer `status`, `wait` and `verify` in that node's name, or a token check in a voter's. The unchanged program never claims another name.

**Cause.** A call did not return the peer's certificate, so the name came from the response.

**Fix.** `Endpoint.CallNode` accepts a result only from a session with the expected name. Relays use it too.

**Test.** `TestSiteCannotAnswerInAnothersName`.
