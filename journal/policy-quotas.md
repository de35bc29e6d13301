# Quotas of guards, freezes and marks

## Problem

The leader keeps a rule in memory for each of these records, and any team can create them. See [the bug](bugs/rule-sets/freezes-of-one-owner-stop-all-writes.md).

## Whose records they are

| Option | Verdict |
|---|---|
| Store the author in each record | A change of format, and the stored records have none. |
| Count the records under the prefixes that the token may write | Chosen. It needs no stored state, and survives a rotation or a new token of the team. Tokens that share a prefix share its quota. |

A token that may write every key would be stopped by any one team that way, so it has only the cluster's limit. A token with few records is exempt from the cluster's limit,
and an administrator has twice that limit. So neither a new team nor the freeze of an incident depends on what others have stored.

That was not enough. I upgraded a cluster that the previous release had left stuck with 590 MB of freezes. It took writes 1.3 s after its start, but refused the administrator's next freeze. One small freeze of an administrator now always passes.

An unmarked prefix keeps a record for ever, and so counts for ever. That quota is therefore the largest.

The check is an input of the evaluation, like the token and the rules. A large transaction is thus checked again before it commits, and a retry still gets its recorded result.

## Loading

| Option | Verdict |
|---|---|
| Decode each guard when a request first matches it | A deletion of a wide prefix would decode all of them on the loop. |
| Look the rules up in the store for each write | Four scans for every put. |
| Load once for each term, and then merge the changes | Chosen. A merge copies one pointer for each rule, and nothing if an `apply` only repeats its mark. |

I did not limit the size of a reason. The quota of bytes bounds the same memory, and breaks fewer programs.
