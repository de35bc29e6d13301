# A key became nginx syntax through a variable, and a template's own `default` was refused

**Found by** an independent tester (a model).

**How it showed.** The key `~.`, collected in a variable after `server_name`, took every unknown host. `{{or .Key "default"}}` rendered no default route, a regression from 40c47cac.

**Cause.** Rules on the parse tree guessed whether an action prints stored text.

**Fix.** Those rules are deleted. Each function records at run time where stored text starts in its result, and only the printing action marks it. A string type of its own was rejected, because `index` takes only plain strings as the names of members.

**Cost.** A print function runs twice for an operand that could start a parameter. Text that two actions print side by side is still judged one part at a time.

**Tests.** `TestSyntaxCheckKeepsNestedFormatsAndConstants`.
