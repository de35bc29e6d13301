# Some templates no longer give the same file

**Found by** an independent tester (a model). **Not fixed yet.**

and the first template fix. A regression from 40c47cac.
- Steps: a map of user agents with `{{printf "~*%s" .Key | nginx}} 1;` and the key `badbot`. This is the safe way to write a pattern under the released manual. Likewise `{{nginx (print "~^" .Key)}}`, `{{$p := printf "~*%s" .Key}}{{$p}}` and `{{$k := raw .Key}}{{$k}}`.
- Expected: `"~*badbot" 1;`, as released. Got: exit code 1, "no key can be rendered". No stored text is syntax here, so CHANGELOG.md's row does not warn these users. The last form contradicts "unless it passes through `raw`".
- Repeats: 2 of 2; the control passes.
- Cause: `markPipeline` (internal/cli/render/template_syntax.go) marks the whole result of `nginx`, and of a variable, without knowing that it starts with a constant.
- Untried fix: look through `nginx` and `haproxy` to their operand, and resolve a variable that is assigned once; or track the origin in the value's type.

**Test.** The reproducer `template-constant-through-nginx-is-refused`, which is expected to fail.
