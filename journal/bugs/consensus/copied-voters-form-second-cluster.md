# Copies of the voters' disks formed a second cluster

**Found by** an independent tester (a model).

**How it showed.** Block-level snapshots of three voters started at new addresses, beside one isolated site. They elected a leader after 10 s. The site served
their values as linearizable, and acknowledged a write that production never got.

**Cause.** "Answers at a new address, and is silent at the old one" counted as a move, and the copies were unanimous among themselves. A copy of an only voter simply led.

**Fix.** A voter is anchored if it runs at the address in its own log, or `epilog member confirm-move` has named its new one. A move is agreed only while at least half of the voters
are anchored. An only voter that is not anchored does not campaign. Sites do not follow a voter that waits for a confirmation.

| Option | Verdict |
|---|---|
| Detect the copy by the inode, the device or the machine ID | A block-level copy keeps the first, the second changes at reboots, and a moved disk changes the third |
| A moved voter does not campaign until the log has its address | One original that is cut off together with two copies would lead with their votes |
| Each voter counts the moves that it has recorded | The first two to agree log the addresses and delete their confirmations, and the third then never agrees. So each voter reports on itself. |
| Confirm every move | A minority's move needs no operator: the others exclude the old process |
| Count the anchored voters | Chosen |

The confirmation names the new address, so a snapshot that contains it permits nothing elsewhere.

**Cost.** One command on each voter when a majority moves. Copies that keep their addresses, in another network or with other DNS records, still cannot be told from the originals.

No design can tell them in general. Take an only voter that is stopped, and a block-level copy on a cloned machine in a network with the same address. Each process then starts with the same files and settings,
and receives nothing from the other. One that leads alone, as the original must after every reboot, does so in both places. Asking an operator at each start, or a majority of the sites, would stop an unattended or cut-off cluster.
A copy on a host that lacks the address could be noticed in many cases, by recording whether the host had it. That is not built, and is a known issue.

**Tests.** `TestCopiesOfAMajorityNeedAConfirmation`. `TestWritesResumeAfterEveryVoterChangesItsAddress` and `TestSiteWritesAfterTheOnlyVoterChangesItsAddress` asserted the move
without a confirmation. They now require that nothing commits before it, and all that they did before after it. Three reproducers that move a majority got the same step.

**Wrong guesses.** The first version asked for a confirmation after a vouch too, which hung `TestDataOfEachReleaseOpensWhole`. A vouch, a restore and a founding now imply it.
The first version of the unit test had no site, and its two copies never found each other. Moved voters now also take hints from the voters that they reach.
