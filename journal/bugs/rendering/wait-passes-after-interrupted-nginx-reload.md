# `--wait` passed early after an interrupted nginx reload

**Found by** an independent tester (a model).

**How it showed.** One of two renders got SIGTERM while nginx loaded its 900,000 networks. `apply --wait` for the other passed about 2 s before nginx had the routes.

**Cause.** The killed `reload.sh` released its lock while the master was still loading. The next script took the end of that load for the end of its own. A reload from elsewhere did the same.

**Fix.** The script lists the workers only after it has seen the master idle. The master blocks its signals except in `sigsuspend`, which `SigBlk` in `/proc` shows. Every load that starts after that moment reads the new file, whoever asked for it.

**Rejected.** Always reloading twice, which doubles the time and the old workers.

**Cost.** The script reads Linux's `/proc`.

**Test.** `TestNginxReloadScriptIgnoresAnEarlierReload/by_a_signal`.
