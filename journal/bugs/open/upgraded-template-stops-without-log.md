# An upgraded template file with a key that is syntax can stop

**Found by** an independent tester (a model). It is a regression from 40c47cac.

**How it shows.** After the upgrade of `render`, a file with the key `default` gets no change once the log has passed its index. That takes a repeated put and a statement that depends on all items, or another value while `render` was stopped.

**Cause.** `internal/cli/render/recovery.go` requires the file to have every statement of a rendering of that one item, such as `# 1 hosts`.

**Untried.** Render the whole scanned state with those keys as syntax, and adopt it if it equals the file. Or require only the statements that contain the key.
