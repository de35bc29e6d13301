# Elapsed time and wall time

## The problem

Up to format 2 a block had one time. It never went back, followed the voters' clocks by at most 10%, and the log recorded each advance that no monotonic clock had measured,
so that a `ttl` could be [delayed by it](bugs/time/wall-clocks-expire-keys-early.md). Independent testers (models) then showed, on real processes:

| Trigger | Result |
|---|---|
| Clocks that were two hours slow are corrected; backup; restore | A `ttl` of an hour ended after 5 s. The time lagged, and the restore took the lag for elapsed. |
| The voters' one host is suspended for 40 s; restart | A `ttl` of 25 s ended after 3 s. The proof of the log's age counted the suspend, and the block time did not. |
| Every voter's host reboots | An `expires_at` was late by the whole outage. |

Two more were known issues. All have one cause. After a reboot of every host, an outage of an hour and clocks that are an hour fast give the same inputs.
An `expires_at` must end in the first case and a `ttl` must not in the second, so no single time is right for both.

## The decision

A block has both times, and a key says which one ends it. That deletes the slew, the record of steps and its merging, the holding of a step behind slow transactions,
and the followers' guess of whether the log is live.

| Question | Chosen | Rejected |
|---|---|---|
| Wall time from a poll | Continue it, and step to the nearest time between the majority's lower and upper bound | The lower bound alone. If three of five answer and one is an hour slow, that is the slow clock, which revives tokens. |
| When to poll | Every voter, twice a second | Only the leader, at the start of its term: one more round trip in each failover. Skipping that poll when its own clock agrees with the log trusts a clock that has stopped. |
| The clock of a term | The host's boot clock, with the hardware's rate while the two differ by over 0.1%. The proofs use it too. | Go's monotonic clock, which misses a suspend. The raw hardware clock is immune to slewing, but 100 ppm end a day's `ttl` 9 s early on every host that has that error. The boot clock alone was the first choice, but chrony slews it by 8.3%, so the correction of one wrong clock, the leader's, would end an hour's `ttl` after 55 minutes. |
| The age of a last block that nobody recorded | Extend a proof by at most 10 s of its term, plus a ninth | No limit, as before: a pause that the leader's clock misses stays in the proof for nine times its length. No extension needs a write for each block in the Raft log, since under load the last one is rarely applied. |
| Keys beyond the ten minutes in memory | Each list notes its first omitted deadline on each clock, and a scan starts five minutes before it | A timer, which a forward step overtakes. A scan after each large step misses a key that was put between a step back and its correction. |
| A put whose `expires_at` has passed | It deletes its key. With `count_skipped`, as in `import`, it is skipped and counted. | A refusal would fail a whole batch of blocks for one stale entry, and would refuse the retry of a request that has been applied. Storing it shows every site an expired value. |

Other uses of the old time:

| Clock | Users |
|---|---|
| Elapsed | Request records, retention of the log and of checkpoints, the checkpoint interval, lag reports and pacing, the log's rate |
| Wall | Tokens, timestamps of commits, versions and the audit, the numbering of histories, a restarted site's estimate of its staleness |
| Wall, as an identifier | The records of term starts. Two leaders that start from one block without a proof have the same elapsed time, which would hide their fork. |
| The key's own | Redis's `TTL` and `EXPIRE GT`, rollbacks, previews |

## What it costs

- A majority of fast clocks now ends an existing `expires_at` early, and a majority that steps back revives a token. The single time had prevented both.
- A restore trusts a majority of the wall clocks, at the backup and at the restore. At first it trusted the backup's wall time, which one slow clock in a bare majority keeps behind after a reboot of all:
  after an outage of 40 s, a `ttl` of 35 s ended after 17. The leader now logs how far its upper bound is ahead, and a restore subtracts that. If the odd clock was a fast one, each `ttl` ends later by its error.
- The proofs that format 2 saved are ignored, because they may include a suspend. An upgrade with a stop delays keys by that stop.
- Five voters make 40 small calls a second instead of 4. Each write reads the boot clock by a system call, which took 211 ns.

## Rollbacks after a backward step

The ownership model found that a rollback restored an entry that expiry had removed, once wall time had stepped back an hour. Expiry leaves the copies in undo records and
in the log, and the rollback judged them by the present wall time alone. Three fixes were considered, and only the last was built:

- A tombstone for each expired key is exact, but costs a record for every expiry, for as long as any version is kept.
- One highest wall time for the whole cluster would also end the values that are written after the step.
- The leader records the index and the earlier wall time of each backward step of over a second. A rollback omits a replaced value whose `expires_at` had passed before a step that follows its target.
  That is one small record, and no cost without a step. It also omits a value that was replaced before its deadline, and so was never removed by expiry.

## How it is tested

The simulator steps the wall clocks of minorities and majorities, stops all voters with and without reboots, and compares each expiry with the true time. It runs `logtime`'s
`Clock`, `Bounds` and `Proof`, and models only their calls. It finds four seeded bugs: wall time from the lower bound alone, or from the fastest clock; wall gaps counted as elapsed;
and a proof that ignores later blocks. The third first took 155 s to find, because a key of 2 s must be alive across both a step and an election. A direct check of each block's advance was added for it.
