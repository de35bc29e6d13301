# Two powers of a stolen key that remain

**Found by** a model that read the manual, which lists both. Neither is fixed, and no fix was built. Each needs a changed program and a stolen key.

## A removed voter's signatures stay valid

A block's signature holds a public key and the authority's endorsement of it, but no name or issue time. A revocation holds only a name and a time. So no node can tell that a key is revoked.

- Putting the name into the endorsement changes the size of every signature. Nodes of the third release would refuse those blocks, and old endorsements would stay valid until the authority is replaced, which already ends the problem.
- Recording the voters' keys in the log misses each key that a renewal replaced before the upgrade, and that of a voter that has been down since. A wrong entry would stop replication at every site.

The removed voter's sessions are refused, so its blocks need a second stolen key, or a node that lacks the revocation. `TestRemovedVotersSignaturesAreRefused` shows it.

## A replica can make others understate their staleness

A confirmation is a peer's claim about an age. Proof needs a signature of the leader over something that the asking node chose recently. Merging all nodes' nonces into a hash tree on the way to the leader would do that,
but it is a new gossip protocol, and a node would have to accept unsigned claims while any peer runs an older release. The signed time in a block is no substitute: the bound would then depend on wall clocks, and an honest
site with a fast clock would refuse reads. `TestReplicaCannotInventAConfirmation` shows it.
