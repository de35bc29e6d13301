# A block that was stored with a wrong signature stopped the next follower and an offer

**Found by** an independent tester (a model), by reading. Tests then showed it.

**How it showed.** A receiver checks only the last signature of a frame, and since 7aa4dba9 of a batch. A signature that plain HTTP, memory or an upstream has corrupted is then stored. The data stays right, but:

| Later reader | Harm |
|---|---|
| A downstream follower | It refused a frame that ended at that block. The next attempt got the same frame if that was full |
| A vouch | It refused such an offer, and so lacked the follower's later writes |
| A follower that needs a snapshot | It refused the certificate, and nothing asked for another checkpoint |
| An archive or a backup | None: they check hashes, and no signature |

**Cause.** The sender chose where a frame ends by size alone. 40c47cac has the same rule for frames and for catch-up, so batches only made it likelier.

**Fix.** A sender checks the last signature of a frame or offer that ends before its head, and adds the next block if that fails. An upstream whose certificate fails asks for a new checkpoint.

Checking every signature on receipt was rejected. A follower would then stop at a wrong one that its upstream has from catch-up, and at a retired authority's, both of which a later block proves today.

**Cost.** One signature check for each 128 KiB that a lagging follower receives. If the added block's signature is wrong too, the frame still fails. An upstream that does so on purpose could as well send nothing.

**Test.** `TestStreamPassesAStoredBlockWithAWrongSignature`, `TestOfferPassesAStoredBlockWithAWrongSignature`, `TestCertificateWithAWrongSignatureCausesANewCheckpoint`.
