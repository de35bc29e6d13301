# An upgraded follower refuses a renderer with a site's token

**Found by** an independent tester (a model). **Partly fixed:** the follower accepts the reports of an existing registration, so waits pass. A `render` of a new file still exits.

A regression from 40c47cac; CHANGELOG.md names the refusal, but not this effect.
- Steps: a follower of 40c47cac (join token of site B, upstream a voter), and a registered `render` at it whose token has `--site A`. `--wait` passes. Upgrade only the follower.
- Expected: waits pass, since the file follows. Got: the follower refuses each report but keeps the registration, so every `--wait` on the prefix exits with 9 ("not rendered ... it has stopped or its token is refused"), although the file has the change. The running `render` logs only the restart's "connection refused", never the real reason (`hasWarned`). A `render` of a new file exits with 2.
- Promise: the released manual has no rule against this layout.
- Repeats: 2 of 2; the control (a restart with the released binary) passes.
- Cause: `RecordRenderer` (internal/service/renderers.go) refuses the reports of an existing registration too.
- Untried fix: refuse only a new registration, or pass the report to the upstream. Log a warning again when the error's code changes.

**Test.** The reproducer `upgraded-follower-refuses-render-with-site-token`, which is expected to fail.
