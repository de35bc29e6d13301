# A template's constant was refused as stored syntax

**Found by** an independent tester (a model).

**How it showed.** `printf "~*%s" .Key | nginx` rendered no key.

**Cause.** The result of `nginx`, or a variable, was marked whatever its origin.

**Fix.** A result that starts with a constant is not marked, nor is a variable that has only been assigned such results or those of `raw`.

**Cost.** Assignments are read in the order of the text, so one that follows the use in a loop is missed.

**Tests.** `TestSyntaxCheckKeepsNestedFormatsAndConstants`.
