# The vouch of a voter that has forked from its sites does not finish

**Found by** an independent tester (a model). The vouch of 40c47cac hangs too.

**How it shows.** The only voter returns to a machine image, and runs for a moment before its sites return. It stops and asks for a vouch. After that it logs `hash chain diverged` each second, and no write succeeded for 90 s. Five such voters hang too, as does a run whose sites have a checkpoint beyond the fork. Stopping the site lets the vouch finish without that site's writes.

**Cause.** Catch-up sees no gap after the voter's forked head, so it replays the sites' log. The applier fails on the hash link, and nothing selects a snapshot. `offersNewerCheckpoint` would also refuse one before the voter's head.

**Done.** The alarm and the manual say to empty the voter's data directory and vouch again. That was tried with one voter only.

**To try.** During a search, treat a store that the newest peer's log contradicts as damaged: save its lost writes, and load that peer's checkpoint and log.

**Test.** The reproducer `vouch-beside-forked-sites-never-finishes`.
