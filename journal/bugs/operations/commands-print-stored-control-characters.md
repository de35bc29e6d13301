# Three commands printed stored control characters

**Found by** an independent tester (a model). `export` sent U+009B to a terminal, and a newline in a key or in a member's name forged a line of `get --explain` and of a schema's refusal.

**Cause.** The console escaped a whole formatted message, so it had to keep every newline. `export` did not use it.

**Fix.** `terminal.Sprintf` keeps each string argument, and a node's message, on one line. The few arguments with lines of their own say so by their type. `export` escapes on a terminal.

**Test.** `TestSprintfKeepsOnlyTheCommandsOwnLines`. Only the tester's script checked `export` on a terminal.
