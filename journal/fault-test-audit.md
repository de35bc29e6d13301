# Audit of the fault tests

A failed fault test may be replaced only by one as strict. A model that wrote none of the tests judged each change, and
then looked for the causes of four open observations. The host's load average was 80 to 130 unless stated.

## Verdicts

| Change | Verdict | Action |
|---|---|---|
| `overload` set `GOGC=100` | Loosened: it no longer measured what operators run. | Default settings again. The heap headroom had meanwhile been removed from the server. |
| `island` went from 24 nodes to 9 | Loosened | 24 again. The shorter run remains as `small-island`. |
| `island`'s timeout went from 5 minutes to 8 | Loosened for the rejoin, which shared the constant. Justified for the wait until all members are dead, which only sets the partition's length. | The rejoin has 5 minutes again, and that wait has 25. |
| Reads at a past index are exempt from `freshness` | The check was wrong, and the replacement is as strict: such a read must return exactly that index and its state. | None |
| `snapshot` writes more | As strict: the assertion is the same, and the fault now happens. | None |
| Power loss retries its remount | As strict: the retry ends before the node starts, and reads only the runner's own file. | None |
| 2.0 bytes per log byte for a 4 MiB block, from 1.7 | Loosened: the limit had been fitted to real waste. | 1.7 again, and gossip changed. |

**Why not detect deaths faster?** In virtual time, two nodes of 24 needed 12:42 to 17:25 minutes to declare the others dead
(ten runs). With memberlist's slowdown limited to 2 they needed 6:07 to 7:52, and with none 4:32 to 5:59. So even giving
up that protection against false suspicion misses 5 minutes, which no document promises. On real processes the wait took
732 s and the rejoin 1.5 s. That run had a tenth of the default read and write rates, because the host was saturated.

**The 4 MiB block.** A child pulled the first groups while a late parent pushed the same ones.

| | Seeds over 1.7 | Mean | Maximum | Mean latency |
|---|---|---|---|---|
| Before | 3 of 30 | 1.53 | 1.84 | 833 ms |
| The child announces the completed block | 1 of 30 | 1.49 | 1.74 | 814 ms |
| It also pulls from the last group | 0 of 100 | 1.45 | 1.696 | 786 ms |

## "Ed25519 verification failure" between valid peers

A responder forgets a handshake after 3 s. If it was descheduled for that long, a queued copy of the hello started a second
handshake under the same session ID, and the finish of the first failed against the new transcript.
`TestFinishOfForgottenHandshakeIsNotRejected` reproduced the exact message. A finish now names the reply that it answers,
and a mismatch gets "unknown session". Buffer reuse was a wrong guess: handshake packets are copied.

## A lossy leader kept leading

The new `lossy-leader` failed on 3 of 3 seeds.

| Rule | Result |
|---|---|
| Step down if a commit takes 500 ms and another voter misses far fewer of 30 probes | 1 of 3 failed. Probes are sent twice, which hides loss, so at 50% detection took 5 s or did not happen. |
| Count every timely copy of the responses to 10 probes, and step down below half of another voter's count (chosen) | 3 of 3 passed. The leader was replaced in all nine faults, and the longest write gap was 0.92 s. |

The chosen rule first caused a needless election when slow links affected every voter alike: the leader compared its current
count with one that was 800 ms old. Both now have the same age. The leader steps down instead of transferring, since a
transfer would cross the same links. A voter over 400 ms from a majority no longer keeps leading if another is nearer.

## A repair took 13.9 s

`corrupt-all` with 13 damaged nodes instead of two, and a trace of catch-up, gave repairs of 8.9, 9.1 and 17.8 s, all on
voters. Transfers were fast, so the first guess, the bulk rate's floor of 64 KB/s, was wrong. A damaged voter spooled no
live block, because gossip left those to Raft, which could not apply them. It therefore needed its peers' log, waited 3 s
for blocks that a 2 s retention had trimmed, and repeated that for each checkpoint. Commit 5d0dd73 fixed the same cause
independently. The first loss came from a 1 s pause after finding the local log unreadable; that pause is gone too.

The longest waits of four runs went from 18.2, 10.2, 4.2 and 4.8 s to 1.4, 1.8, 1.2 and 1.3 s. The later runs had a much
quieter host, and the two changes were not measured separately.

## Expiry under wrong clocks

The documented limit was understated: after a restart of all voters, the leader's clock alone decided. The new `expiry`
lost a key with 30 minutes to live. Such a leader now takes the time that a majority has reached, at the cost of a round trip,
or 1 s if clocks disagree. A majority of wrong clocks cannot be told from a long outage, and remains a stated limit. Never
counting downtime was rejected, because every real outage would then delay expiry.

## Promises that lacked a test or an entry

Expiry, false suspicion and mass rejoin were missing from the guarantees, and had no scenario with the history checker.
Two emptied voters, the full 10 minutes of a request ID, and `--serve-stale-on-start` on an incomplete store had no test of
their own. `freshness` still ignores read errors other than `not_ready`, so a node that times out on some reads passes it.
