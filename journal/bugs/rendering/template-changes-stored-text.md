# Templates rendered wrong text, and let a value be HAProxy syntax

**Found by** an independent tester (a model).

**How it showed.** `haproxy` passed `%[req.hdr(cookie)]`, which HAProxy expanded. `printf "%.12s"` printed random letters. A weight of 0 was true. `index` of a
missing member printed `<nil>`.

**Cause.** HAProxy expands `%` in log-format arguments, also between quotes. Unescaped text prints as a random marker, which `printf` could cut before the final
search for it. JSON numbers were strings. The built-in `index` returns nil.

**Fix.** `haproxy` refuses `%`, as `nginx` refuses `$`; doubling it would be wrong in other arguments. The built-in functions that print refuse a marker at
once. Integers and zero are numbers. The nil of `index` cannot be printed.

**Regressions.** A second tester (a model) showed that `printf "%s"` of a JSON integer, which had worked, then installed `%!s(int64=8080)`. An integer now also prints
as text, and `printf` fails on any verb that does not fit.

The first fix also replaced `index` with one that gave a null string. That tester showed that `ne (index $pool "drain") nil` then became true, and that `range` and `eq` failed.
The built-in is back, and each action that prints gets a last step that refuses nil, as html/template adds its escapers.

A third tester (a model) showed that `range` counts up to an integer, so `{"servers": 3}` installed three invented servers, and a timestamp exhausted the memory. Each `range` now refuses a stored number.
That tester found two more, both in the third release. An array printed as several unquoted words, so a value could add keywords to a line. And `haproxy` quoted empty text as `''`, after which HAProxy drops the rest of the line
without a warning, so later entries of an ACL were not blocked. Both now fail the rendering.

**Cost.** A template that compares a JSON integer with a string now fails, and one that needs `%` must use `raw`. One that uses `fromJSON` makes one more call for each action.

**Test.** `TestTemplatesRequireEscaping`.
