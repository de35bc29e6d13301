# `render` confirmed without a reload once another program had restored its file

**Found by** an independent tester (a model).

**How it showed.** An operator stopped `render`, edited the file and reloaded nginx, and later copied the saved file back. `render` then never reloaded, and `apply --wait` passed while nginx served the edit.

**Cause.** A file with another program's fingerprint and the right content only had its fingerprint recorded. The reload record still listed the proxy.

**Fix.** Such a file gets a new reload record too, before its fingerprint is recorded. The fingerprint that the process saw after its own reload is exempt, or a `--reload` that touches the file would repeat without end.

**Cost.** Touching or copying the file causes one reload. A `--reload` that touches the file runs at each start, and two processes that share a file cannot both have one.

**Test.** `TestFileThatAnotherProgramHasRestoredIsReloadedOnce`.
