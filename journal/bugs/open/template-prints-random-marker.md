# Some templates no longer give the same file

**Found by** an independent tester (a model). **Not fixed yet.**

, which introduced it. A regression from 40c47cac; wrong output without an error.
- Steps: pass a result of `print` or `printf` to another `printf`, with stored text that `canBeSyntax` (`proxy`, `default`, `delete`, or a leading `@`, `=`, `~` or `-x`), in any position.
  - `{{printf "%.8s" (print .Key "-backend")}}`, key `proxy`: released `proxy-ba`, now `54Y7CNGJ`, which differs at each start and server.
  - `%x` prints the marker in hexadecimal before the text. `%-20s` loses its padding.

- Repeats: 2 of 2; the control passes.
- Cause: `markPipeline` marks the operands of the inner call, whose result is a plain string that contains `argumentMarker`. The outer verb cuts, encodes or counts it. `refuseUnescaped` guards against exactly that for the other marker.
- Untried fix: return a type from the print functions that keeps the marks as offsets; or mark the nested call's result instead of its operands. As a check, execute once without marks and require equal text.

**Test.** The reproducer `template-prints-random-marker`, which is expected to fail.
