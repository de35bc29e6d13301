# A check can miss a follower after its site's last join token is gone (open)

**Found by** the author of [the registry](server-registry.md) (a model), by reading.

**How it shows.** A follower of `replica-1` has `replica-2` as its upstream. After the revocation of its token it receives no change, but it stays registered and serves reads.
`wait --site replica-1` passes nevertheless. A wait that also selects `replica-2` fails, as it should.

**Cause.** A check asks the voters where a site's followers are only if that site has a join token, or no replica. A revocation deletes the token, and nothing else in the state says that the site had one.

**Options.** Asking the voters for every site would make each check need their majority, also in a fleet without followers. A lasting mark on the site's record avoids that,
but the creation of a token must then change two tables in one transaction, and a restore must keep the mark. Neither is implemented.

**Test.** `TestWaitCoversAFollowerWhoseJoinTokenWasRevoked` is expected to fail.
