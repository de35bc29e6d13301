# `guard set` dropped a rule that was set while it ran

**Found by** a developer (a model), who looked for other commands that ask about one state and commit on another.

**How it showed.** One administrator set `--protect 10.0.0.0/8` just before another's `guard set --no-empty-values` reached the node. Both exited with 0, nobody was asked, and the network was no longer protected.
At a prompt, the window lasts as long as the user thinks. `guard remove` had it too.

**Cause.** The command decided from a read whether to ask, and then wrote without a condition.

**Fix.** Unless `--yes` confirms any guard, the command sends the index of that read. The node checks it in the plan of the update, which commits only if the guards are still as the plan saw them.
Setting the rules that are already there still succeeds, so a retry after a lost response is no conflict.

**Test.** `TestGuardCommandsKeepARuleThatArrivesJustBeforeTheirCommit`.

**Cost.** Without `--yes`, the new commands need an upgraded node.
