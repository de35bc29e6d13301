# `restore --overwrite` could not run in the container

**Found by** an independent tester (a model).

**How it showed.** It failed with "cannot copy the store to a temporary directory".

**Cause.** The image starts from `scratch`, which has no `/tmp`, and a stopped store is read through a copy there.

**Fix.** The image has a `/tmp` with mode 1777.

**Test.** None. No Docker engine was at hand, so the changed image has not been built.
