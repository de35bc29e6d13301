# A template printed the random marker

**Found by** an independent tester (a model).

**How it showed.** `printf "%.8s" (print .Key)` wrote part of the marker for the key `proxy`.

**Cause.** The operands of the inner call were marked, and the outer verb cut, counted or encoded the marker.

**Fix.** Under a format with such a verb, the inner call's result is marked instead.

**Cost.** Only the first word of that result is checked for syntax.

**Tests.** `TestSyntaxCheckKeepsNestedFormatsAndConstants`.
