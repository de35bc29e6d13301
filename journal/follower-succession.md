# Which process a new follower succeeds

## Problem

A follower that returns after a crash must replace its dead process, with any disk, or every wait fails for 5 minutes. It must not replace a hung server that only
shares its name, and it must take over the dead process's rendered files. Each node decided that from the entries that it had, at every merge. Testers broke it with an
empty directory, with clones of one directory, with an old disk, and with another upstream.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Never succeed a process that has had a namesake | Two containers without volumes would fail waits after each crash. So would a pod that once overlapped its predecessor. |
| A successor inherits the start time of its predecessor | Behind a load balancer, an upstream that has missed one restart takes that process for a second server. |
| A table keeps the succeeded entry as evidence | It fails if the namesakes have different upstreams, and the entries count against the limit of a site. |
| The new process asks once, and reports the answer | Chosen |

## The design

The query that an empty directory already sent now runs at every start. The upstream collects the namesakes from every host of the site, and waits 2 s if a candidate was heard recently.
`FindPredecessors` then selects one server, and lists the others as twins. The process repeats its twins in each report, the files store them, and no merge lets twins succeed each other.

Clones that are both silent cannot be told apart. The one that was heard last is replaced, and the other fails waits until it expires.
