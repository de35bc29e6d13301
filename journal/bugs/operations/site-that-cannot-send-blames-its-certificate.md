# A site that could not send blamed only its certificate

**Found by** a run of CI on a busy machine. `TestStatusAtASiteBehindAFirewall` waited 90 s for "no peer replies", while the status said that peers may have retired the node.

**Cause.** The right cause showed only while some peer still sent gossip to the site. In that run none did from the start; why was not traced. After that only handshakes arrive, and that message named no firewall.

**Fix.** It names both, because the site cannot tell them apart. The test is unchanged.

**Test.** `TestStatusAtASiteBehindAFirewall`.
