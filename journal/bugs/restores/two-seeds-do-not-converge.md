# Two simulator seeds did not converge after a vouch

At commit 9d0b1322, `epilog-bench simulate --seeds 10000` passed 9,998 seeds. Both others failed only the check `convergence`. Both were bugs of the product, and neither had to do with the vouch itself.

**Seed 5391: a skipped block did not reveal its history.** A voter returned at block 104 of a replaced history while large transactions were being prefetched. It lacked their attachments,
so it left each live block to catch-up: 3,103 in a row. But the applier took the highest history from its store and its spool, which a skipped block never enters. So catch-up saw
nothing missing. A skip now raises the spool's history, as any other verified block does. Test: `TestSkippedBlockRevealsItsHistory`.
The first guess, a change in the catch-up receiver, was wrong: it was never told.

**Seed 1231: a heartbeat response was taken for proof of a log.** Of four restored voters, one had a stalled disk, and so answered heartbeats without having synced anything. Another
had stored the leader's first entry and was then cut off. The leader retired that one, since three voters still responded. The first then lost power, and with it its right to vote.
Two of four were left, too few to admit either. The leader now keeps each voter that has acknowledged its first entry, and retires the absent ones only if such voters are a majority.
Test: `TestFirstLeaderRetiresNoVoterInFavorOfOneWithoutADurableLog`. The faulty proof was older than 4f7be519, whose wait of up to 2 s gave a voter the time to fall silent.
