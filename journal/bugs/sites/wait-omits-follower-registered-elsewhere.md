# The wait for a site omitted a follower that was registered at another

**Found by** an independent tester (a model).

**How it showed.** A follower with an administrator's token kept the site of its retired first upstream, and reported only to another site's replica. It hung, and the wait for an override of its site passed.

**Cause.** A wait removed the followers that serve another site, but nothing added them to that site.

**Fix.** The registry stores the served site, the voters' directory lists the host under it, and a wait with `--only` counts such followers. Registering them under that site was rejected: every check of every site would then need a majority of the voters.

**Cost.** Each wait with `--only` fetches the directory. If no majority of the voters answers, it uses the last one that it has, which may lack such a follower.

**Test.** `TestWaitCoversAFollowerThatIsRegisteredOnlyAtAnotherSite`.
