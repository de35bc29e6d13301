# A check missed a follower after its site's last join token was gone

A follower of `replica-1` had `replica-2` as its upstream. After the revocation of its token it received no change, but stayed registered and served
reads, and `wait --site replica-1` passed. [The registry's entry](../../server-registry.md) has the cause and the options.
`TestWaitCoversAFollowerWhoseJoinTokenWasRevoked` tests the fix.
