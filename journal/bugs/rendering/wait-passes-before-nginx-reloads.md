# `--wait` passed before nginx had reloaded

**Found by** an independent tester (a model).

**How it showed.** With two renders on one nginx, the old routes answered for 1.7 s after `apply --wait`.

**Cause.** `reload.sh` returned at any new worker. That could be from the other render's reload, which had read the files earlier.

**Fix.** Callers take turns on a lock, and each waits until every worker that accepted connections before its signal has stopped doing so. Waiting for the first
new worker under the lock is not enough, because the previous reload may still be starting the others.

**Sequel.** A reload in progress without the lock was still taken for the script's own. That is [fixed too](wait-passes-after-interrupted-nginx-reload.md).

**Test.** `TestNginxReloadScriptIgnoresAnEarlierReload`.

**Ported script.** `wait-passes-before-nginx-reloads` now passes `--trust-reload`, which `--reload` without `--probe` needs. An independent tester (a model) saw it pass, and judged it equal.
