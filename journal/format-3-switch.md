# Changing the log's format under a running fleet

## The problem

The leader inferred a key's owner from side tables, and a deadline from a list of clock steps. Storing those facts needs new fields in
blocks, items and checkpoints. The upgrade from 2d8a7d4 has to roll, and replicas compare the hashes of their checkpoints, so an old
and an upgraded node must write the same bytes for as long as both run.

## The encoding

| Option | Result |
|---|---|
| A new layout for every item, and a rewrite at the switch | Not built. It costs a full checkpoint at every node, and two encoders for as long as format 2 is supported. |
| **Flags in spare bits, which are all zero for an item of format 2** | One encoder. The switch rewrites no chunk. |

An item of format 2 is read as having an elapsed deadline equal to its expiry, and that deadline is stored only if it differs. A checkpoint
takes the version of the block that marks it. `TestFilesKeepFormat2UntilTheSwitch` holds a manifest hash that 2d8a7d4 computed from the same blocks.

A forwarded request reuses the operation's encoder, with its `ttl` in the place of the expiry. With the new encoder that would have set a flag,
changed every stored request digest, and made an old leader refuse each write with a `ttl`. It now states the attributes of format 2.

The migration must change an item's flags without changing its indexes or waking a watcher.

| Option | Result |
|---|---|
| A put that carries the value and the three counters | Proposed first. A value of 16 MiB needs staging, and the log carries every value again. |
| **`kv.Restate`, without a value** | The layers merge it at read time. A layer's record of an operation grows from 56 to 64 bytes, which the elapsed deadline needs anyway. |

A difference omits items by their modification index, so it misses a restated one. The chunk's hash reveals that, and the receiver fetches the
whole chunk, as after a collision of tags. That can happen only in a catch-up across the migration.

## Who leads before the switch

| Option | Result |
|---|---|
| The new leader writes format 2 until every node is upgraded | It keeps all of the old inference alive. |
| An upgraded voter does not campaign | It may have the only complete log. |
| **It wins, commits the earlier terms, and transfers to an old voter** | In `interrupted-upgrade`, with four dead leaders and one that was cut off, writes stopped for at most 0.65 s in one run and 1.04 s in another. |

Upgraded voters could also tell an old leader that they cannot lead, which would save a transfer there and back. That was not built: an old
leader waits for a majority that can lead after a vouch, and a stopping one needs a successor. So an old leader outside `leader-region` hands over
every 5 s to an upgraded voter inside it, and gets the leadership back. Upgrading the leader last avoids that.

"No old voter responds" is not enough as the only rule. One old voter with a full disk responds and never leads, which would stop the writes of four
healthy ones. So the rule ends after 10 s without a commit. The delay is counted across terms, because each failed transfer ends one.

## The old voter that was only cut off

2d8a7d4 stores and acknowledges an entry without parsing it. When one of format 3 commits, it takes its log for damaged, asks for a new ID, and erases
the log once it is admitted. So two rules were added: such entries are never sent to it, and it is never admitted. The first also means that only
an upgraded majority can commit the switch. The removal of either fails a test, and `test/mutation` checks that.

An old release has to refuse a store that has switched before it changes a file. The catalog changes only at a checkpoint, so the first block of
format 3 starts a log segment of a new version, which 2d8a7d4 refuses.

## The check of the sites

| A site that does not answer | Result |
|---|---|
| Always refuses the voter | An upgrade with a stop could not start the voters first, and no leader would exist to put a site into maintenance. |
| Never refuses it | An old site behind a short outage would pass. |
| **Refuses it while an old voter answers** | With a stop and no site running, writes resumed 3 s after the start, from each of b42310f, ca4a3d0 and 2d8a7d4. |

The first version skipped a voter that starts empty, so replacing the voters' machines would have avoided the check. Such a voter now checks once it has caught up.

## The scenarios

`rolling-upgrade` passed against 2d8a7d4 with 5 voters and 14 sites on 8 cores, and writes stopped for at most 0.74 s. On 4 cores it had timed out
before any voter was upgraded, while waiting for the slow sites to become leaves; the machine was saturated.

`interrupted-upgrade` first required that no election follows the old voter's return, and failed. The log showed a transfer to `leader-region`, whose voter had
restarted 5 s before. The consensus tests, which have no preferred region, keep that requirement.
