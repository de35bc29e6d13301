# `--output LINK/../FILE` rendered another file

**Found by** an independent tester (a model).

**How it showed.** With `current` linked to `releases/1`, `--output current/../routes.map` wrote `./routes.map`. `--wait` passed, and the proxy's file stayed old.

**Cause.** The flag parser removed `..` lexically from a relative path, before the links were resolved.

**Fix.** `render` keeps the `..` unless both spellings name the same directory. In that case the file keeps its registered name.

**Left alone.** A node's path settings, such as `data-dir`, are still cleaned lexically. Changing that would move a deployed node's data.

**Test.** `TestRenderResolvesALinkBeforeItsParentDirectory`.
