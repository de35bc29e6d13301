# Templates rendered wrong text, and let a value be HAProxy syntax

**Found by** an independent tester (a model).

**How it showed.** `haproxy` passed `%[req.hdr(cookie)]`, which HAProxy expanded. `printf "%.12s"` printed random letters. A weight of 0 was true. `index` of a
missing member printed `<nil>`.

**Cause.** HAProxy expands `%` in log-format arguments, also between quotes. Unescaped text prints as a random marker, which `printf` could cut before the final
search for it. JSON numbers were strings. The built-in `index` returns nil.

**Fix.** `haproxy` refuses `%`, as `nginx` refuses `$`; doubling it would be wrong in other arguments. The built-in functions that print refuse a marker at
once. Integers and zero are numbers. `index` gives null.

**Regression.** A second tester (a model) showed that `printf "%s"` of a JSON integer, which had worked, then installed `%!s(int64=8080)`. An integer now also prints
as text, and `printf` fails on any verb that does not fit.

**Cost.** A template that compares a JSON integer with a string now fails, and one that needs `%` must use `raw`.

**Test.** `TestTemplatesRequireEscaping`.
