# A contradiction that is older than the leader's log

An independent tester (a model) suspected that a stored contradiction can make a healthy site count as diverged. It can.

**The run.** A healthy site was stopped and given a `contradicted` file. The leader then trimmed its log beyond the site's head. At its start the site recorded a divergence, saved a `lost-writes` backup that had no lost write, and served the cluster's state after 0.8 s. Without the file it also took 0.8 s.

**Why it stays.** The leader no longer has the block to compare, and one of the two signed chains is known to be foreign. Counting the site as healthy would let the snapshot delete what may be the only copy of acknowledged writes, unless the fork shows in the starts of the terms.
The site refuses reads until that snapshot either way. The price is a needless backup and alarm. From the code, an embedded replica also stops if its snapshot outlasts its divergence timeout.
