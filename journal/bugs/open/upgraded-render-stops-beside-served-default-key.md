# An upgraded renderer stops beside the key default

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac, intended and in CHANGELOG.md.
- Steps: the released `render` serves a `map` from `{{nginx .Key}} {{nginx .Value}};` with the stored key `default` (by reading, any `~regex` key too). Upgrade `render`, and put a block.
- Expected: the block is installed. Got: "is unchanged, because the previous value of the key is unknown", for every later change. The user can neither block nor unblock until the template is edited on each server.
- Promise: "later changes still install".
- Repeats: 2 of 2; the control passes.
- Cause: `replaceItems` treats the key as a rejected value, and `findOmissionObstacle` stops at any file without `.NAME.entries`.
- Untried fix: keep, with a warning, a key that is syntax if the existing file already has its line, and record it in `.NAME.entries`.

**Test.** The reproducer `upgraded-render-stops-beside-served-default-key`, which is expected to fail.
