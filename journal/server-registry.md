# One registry for followers and renderers

## Problem

`--wait` promises that it never passes while a registered server lacks the change. For replicas the roster says who must confirm.
Followers come and go without a commit, may report to any node, and move between upstreams, so the asked node must find them.
The existing table of renderers was per node, held 128 entries, and was copied to the voters only for that node's own recovery.
One replica with 40 servers of 4 files each would have overflowed it.

## Options

Only the last was built. The figures of the others are estimates for 900 sites and 10,000 servers.

| Option | Why not |
|---|---|
| A record in the log for each follower | A commit for each join and leave, and none is possible without a majority. |
| Each node pushes its followers' progress to the voters | 900 nodes x 5 voters x 5 reports a second is 22,500 calls a second, while nobody waits. |
| One upstream owns each entry, and answers with counts | A move needs a handover from a node that is usually dead at that moment. Behind a load balancer there is no one upstream. Counts from two nodes cannot be added without names. |
| Every upstream keeps what it hears, and the asked node merges | Chosen |

## The design

A follower describes itself, its renderers and the followers below it in each poll, also those of standby upstreams. An entry is keyed by
site, name and a random number for the process. The merge takes the freshest entry of a process, so a move needs no message.
Renderers stay in the table of the node that they report to, so the limit of 128 applies to one server.

Both kinds of entries are in one file, which the voters already copied. It holds no index and no time, so it changes only when a
process comes or goes. From those copies a majority of the voters answers which nodes host which site, and lists the followers of a host
that is down. A check asks for that only if a selected site has ever had a join token.

At first the condition was that the site has a token now. A follower outlives its token, so `wait --site` passed after the last revocation
while one served old data at another site's upstream. Asking the voters for every site would fix that, but every check would then need their
majority, also in a fleet without followers. So the transaction that creates a token also writes a record that is never deleted. A restore or a vouch
can lose that record together with the token, and no surviving state need know of it, so after one every site counts as marked.

The cost is that a report carries entries instead of counts. They are compressed, and a wait polls a host again only while one
of its sites has not confirmed. That cost has not been measured at 10,000 servers.

## Wrong guesses

- **A name identifies a server.** Two containers on one host have the same default name, and the fresher report would hide the one
  that is cut off. A later process now replaces an earlier one only if that has been silent since the later one started.
- **Any process that was heard replaces an entry from the file.** The seeded model failed at its first seed: another node still
  listed the dead predecessor, which then replaced its own successor after a restart of the host. The replacement must have been heard after the load.
- **Two processes of one name in the file are two servers.** A follower that restarts leaves both there for a second or two. If its upstream
  restarted in that time, the dead one failed every wait for five minutes. `follower-wait` found that in one of two runs, once it had all its steps again.
  The file now marks a process that has been silent since its namesake started.
- **The asked node can compute expiry from its cached report.** With a short `--ephemeral`, a report of 3 s ago made a live follower
  expire. A copy now expires only when its source says so.
- **An expired entry can hide an older one at another node.** Behind a load balancer, the node that heard last may be the one that restarted.
  Only a leave hides other entries, at the price that a restart of the upstream starts the timeout again.
