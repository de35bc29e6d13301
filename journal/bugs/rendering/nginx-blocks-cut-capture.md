# Rendered nginx blocks cut a capture at `$request_id`

**Found by** an independent tester (a model), in the fix for background cache updates.

**How it showed.** After a `rewrite` that put `$request_id` into the path, `$1` ended before it.

**Cause.** The blocks separated the captures with that variable alone.

**Fix.** The separator ends in a line break. A capture with the request's ID directly before a line break would still be cut.

**Test.** `TestNginxBlocksKeepACaptureThatContainsTheRequestID`.
