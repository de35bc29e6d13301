# The dashboard described sites and followers wrongly

Found by an independent tester (a model).

| How it showed | Cause and fix |
|---|---|
| With a `--site` token, a node's page had another site's values | The page never asked whose state it read. It now shows the header `Epilog-Site`. |
| A site with a dead follower was both behind and current | The details showed the replica's own state. They now use the tile's function, and the tile counts sites, not replicas. |
| A scoped follower asked for a token without a sign-in, and said that no other node answers | The form appeared only after status 401, and an unpolled fleet was taken for a silent one. The header has a button, and a card shows its error. |
| The data stayed in the document after a revocation | It was hidden, and is now removed. |

None has a cost. **Test.** `TestDashboard/evidence`.
