# The audit, and tokens that end

Removing a guard or creating an administrator's token left no trace once the log was trimmed, after 10 minutes by default.
None of the options below was measured against another: they differ in what they guarantee.

## Where entries live

| Option | Why not |
|---|---|
| A log file on the leader | It moves with the leadership, and is in no snapshot or backup. |
| The service adds a record to each administrative request | An override or a publication arrives as an ordinary transaction, from any client. A writer could also forge or omit the record. |
| The leader derives a system record from the operations (chosen) | Every existing mechanism carries it: blocks, checkpoints, snapshots, backups. No stored format changes. |

The entry is described during the evaluation, which may run in the background, and numbered when it is sequenced. Numbering it
in the evaluation would have made every audited job read one counter, so a staged million-key `apply` would conflict with each
unrelated administrative commit.

## Size

One queue would let any token with a write right push out a `token create`, by applying in a loop. So administration, overrides
and rule sets each keep their own 16 MiB. The limit counts bytes and not entries, because enrolling 900 sites is one entry of
about 100 KB and a typical one has 200 to 300 bytes. Listing decodes every entry. There is no index by time or prefix; the
time of a listing at the full 48 MiB was not measured.

## Changes of the voters

A Raft configuration change is not a transaction and has no author. A record written afterwards is lost if the node that served
the request has just been removed. So the request is recorded first, for at most 3 s, and a failure does not stop the change:
replacing a voter may be what makes writes work again. The leader separately records each new voter set. The cost is an entry
for a request that then fails, which says `requested`.

## Expiry and rotation

- Letting the leader delete an expired token, like a key with a `ttl`, would leave it valid at a site that is cut off. Each node
  compares the deadline with the later of its clock and the log's time instead. Only tokens with a deadline pay for reading the
  clock. The record stays, so the error can say "expired" and `token rotate` can renew it.
- A connection recognised its token by the record's `mod_index`. Giving the previous secret a deadline changes that index, which
  would have ended every open watch at the start of the handover. It now uses the `create_index`, and rereads the deadline.
- The first design kept at most two secrets. Repeating `token rotate` after losing its output would then have revoked the secret
  that was still in use. Each previous secret now keeps its own deadline.
- Write rates were accounted by secret, so a rotation would have doubled a token's rate. They are now accounted by name.
- If every administrator's token could expire, a cluster could be locked for good, so one must not.

## One change for each command

Describing each record by itself listed a rotation as `token rotate` and `token create`, because a token has a record for each
secret. Relabelling the second change would still have shown `rotate --grace 0` as a revocation. The audit now compares a
token's current secret before and after the commit, which gives exactly one change for each name.

Deleting a rule set left no entry, because it changes no system record. Auditing every range deletion would have let any Redis
or etcd client fill the class with routine deletions, and would have missed a deletion key by key. The rule is that a commit
deletes every key of a prefix that keeps versions. The check stops at the first key that stays.

## Who froze a prefix

Storing the author and time in the freeze was the first plan. A freeze can be part of a rollback's transaction, whose retry must
have the same digest, so a time from the serving node would have made each retry a conflict. A listing instead finds the audit
entry by the record's `mod_index`, with a binary search. That also covers freezes from before this change.

Maintenance does store its note, because a later change of the site's address would move the `mod_index`.

A stopped site has no metrics, so the voters export the names in maintenance, and a recording rule that refers to itself keeps
each target's last name. `last_over_time` over weeks would have read every sample of 900 series at each evaluation.
