# A key in a template became a parameter of nginx

**Found by** an independent tester (a model).

**How it showed.** With `{{nginx .Key}} {{nginx .Value}};`, the key `default` or `~test` routed unknown hosts.

**Cause.** nginx removes the quotes before it looks at the first argument of a map's entry. HAProxy does the same with an ACL's flags.

**Fix.** An action marks such text, and the output around the mark decides. Refusing it in the function `nginx` was rejected: a pool called `default` is a common value, and a plain word passes through no function.

**Cost.** One more call for each action of a template with a `;` or an ACL.

**Tests.** `TestStoredTextIsNeverAParameterOfNginxOrAFlagOfHAProxy`.
