# Faults that no implementation can mask

The documents list these as outside the promises. Each argument gives two runs that look the same to the node that must answer, and need different answers. It can then be right in both only by
refusing in both, which breaks another promise in the harmless run.

| Case | The two runs | What refusing would break | What is done instead |
|---|---|---|---|
| A majority of the disks is lost | A write was acknowledged by three voters just before they lost their disks, or was never sent. The other nodes hold the same bytes. | Waiting for more than a majority before each acknowledgement would stop writes when two voters are down. | The voters do refuse, until an operator vouches or restores. That [starts a new history](bugs/restores/vouch-forks-history.md) from the newest reachable state. |
| A machine image is rolled back with its witness, while the other holders are away | The voter acknowledged a write and returned to an image from before, or it crashed at the time of that image. Its disk is the same, and the two voters that it reaches never saw the write. | A majority could not resume after a crash while two voters are down. | Any holder that answers reveals it, and so does [a site that is ahead](bugs/consensus/leader-behind-sites.md). Only a counter that no image can roll back, such as a TPM's, could tell, or a witness on a disk outside the image. |
| A cut-off site accepts a revoked token | The token was revoked after the cut, or was not. The site has received the same packets. | Cut-off sites must keep serving. | `max-staleness` and a token's expiry bound it. |
| A cut-off site serves a history that a restore replaced | The voters were restored, or are only unreachable. | The same. | Its staleness grows, and it confirms no linearizable read unless [an old majority](bugs/restores/restore-beside-unreachable-majority.md) runs beside it. |
| A cut-off majority acknowledges writes after a restore | The other two voters were restored, or have crashed. The three have received the same packets. | Writes must continue with two voters down. | `restore` [asks first](bugs/restores/restore-beside-unreachable-majority.md), and the three keep what they acknowledged. |
| A hypervisor hides a pause | The guest was paused for an hour with all of its clocks, just before a read, or was not paused. Its memory and clocks are the same. | Only a round trip for each read could tell, and reads must be local, also when cut off. | Linearizable and `min_index` reads use no clock. The staleness counts suspended time that the kernel can see. |
| A Redis or etcd client retries by itself | The client lost the reply to a put and sent it again on a new connection, or it meant to send it twice. Neither protocol has a request ID, so the bytes are the same. | Dropping the second request would lose an acknowledged write in the second run. | No error that a client [takes for "nothing ran"](bugs/redis/go-redis-repeats-pipeline.md) follows a commit. HTTP and the Go client have request IDs. |

The last case is a matter of capacity. [A site whose link or core cannot carry the rated load](bugs/admission/flood-breaks-freshness.md#what-cannot-be-fixed) falls behind by the difference each second. It could
stay within 3 s only if the leader refused the rated load for every site. It reports its staleness.
