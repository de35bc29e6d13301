# A later allow passes a withheld deny

**Found by** an independent tester (a model). **Not fixed yet.**

Not a regression. The caveat "other keys by whether one contains the other" (render.md) stands in for the fix.
- Steps: (a) `haproxy-map` with `map_dir`, a documented pair: put `board minutes = deny` (withheld), then `files = allow`. (b, `--networks`) a template of networks: put `127.0.1.0/24` with invalid JSON, then `127.0.0.0/8` allow.
- Expected: `/files/board minutes/a.pdf`, or 127.0.1.1, stays denied. Got: 200, which no version of the store gives.
- Promise: render.md, "withheld too ... if it would give a request an answer that the store never gave it".
- Repeats: 2 of 2 for each form; the controls pass.
- Cause: `KeyMatching.coversKey` (selection.go). In `map_sub` and `map_dir`, any two keys can match one request, and the longer wins. A template's networks are compared as text.
- Untried fix: for those lookups, every shorter key covers a withheld one. Compare keys that parse as networks by range. See `template-withholds-block-of-unrelated-address` for the opposite error.

**Test.** The reproducer `later-transaction-passes-withheld-overlapping-key`, which is expected to fail.
