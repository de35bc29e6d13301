# A new or upgraded renderer can drop a replaced block

**Found by** an independent tester (a model). **Not fixed yet.**

Not a regression: 40c47cac does the same. Two more forms of new-server-installs-half-a-transaction, **with the log present**, so the known issue does not cover them.
- Steps: one `apply` replaces `/files/: deny` by `/files/board minutes/: deny`. (a) A later `apply` changes that key's value, and a new server renders. (b) The file is from 40c47cac, and the `apply` falls between its last run and the new binary's first.
- Expected: no such file. Got: a file without either block (exit code 9); in (b) it replaces a file that had the block.
- Promise: render.md, "an answer that the store never gave it".
- Repeats: 2 of 2; the control passes.
- Cause (internal/cli/render/omission.go): (a) `fetchEarlierAnswers` reads the state at `ModIndex-1`, which already has the omitted key. (b) `isRendered` assumes that the file already lacks the key.
- Untried fix: (a) step back while the earlier state has the key; (b) take the shortcut only if the key existed at the file's recorded index.

**Test.** The reproducer `render-omits-key-that-replaced-wider-block`, which is expected to fail.
