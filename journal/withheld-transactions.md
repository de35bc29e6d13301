# Withholding transactions from a proxy

Two promises conflicted. A proxy must get a transaction whole or not at all, and one bad entry must not hold back an emergency block.
`render` kept the second by leaving out the entry, and `--strict` kept the first by stopping. These options were compared by reasoning, not measured.

| Option | Why not, or why |
|---|---|
| Refuse the entry at the leader | The leader does not know the formats and converters of the sites. |
| Withhold the transaction, and pass every later one | The next `apply` sends only its difference. If the withheld one adds `/secret/: deny` and the next opens `/`, the proxy allows what all three versions deny. |
| Withhold it, and each later one that would change an answer which a withheld key decides | Chosen. Every lookup gets an answer that the store has given it, which a test checks over 300 seeds. |

**Finding the faults.** A check of each entry at its event cannot know what HAProxy refuses, and misjudges a template that reads two items. So `render` first tries the stored
state, and selects again from the same journal if the formatter or HAProxy names entries. Without a fault, the selected state shares the mirror's tree.

**Restarts.** A scan does not show transactions, and the indexes of its keys do not either: a later write hides that a key was part of an earlier one, and a deletion leaves nothing.
So `.NAME.entries` holds the last selected state. A run that meets a fault replays the log from there, and takes what the log lacks for one transaction.

**A new server** has no previous state. Giving the wider keys a placeholder would break `shop.test` because of a stray `"shop.test "`. Leaving the entry out is right if its lookups
then get its own value, or the answer from before it was written. Otherwise `render` writes no file. Starting from that earlier state was rejected: the first import of a feed with one bad name would give an empty file.

**Left as it was.** A value that the format cannot hold is replaced, not withheld, so that a block with a stray newline still blocks.

## Finding related keys

A review found seven bugs here, so two simpler rules were weighed again. Passing every later transaction is the second option above. Withholding every later one that touches a related key
would hold back the block of one address inside a withheld network. The rule stayed; the bugs were in its shortcuts, which are gone: a limit on comparisons, text comparison of networks, and an unordered expiry.

One relation, `coversKey`, now decides dependence, the order of an expiry and a new server's omission. `keyIndex` answers it in both directions: with sorted networks, and for text with a set and the standard suffix array.

## What no rule can decide

With `map_sub`, `map_dir` and `map_dom`, any two keys can match one request. After a withheld `board minutes: deny`, a later `files: allow` opens `/files/board minutes/`. After a withheld `bad name: feed`, a later
`evil: urgent` is an emergency block. The two histories differ only in what the values mean to the proxy, which `render` does not know. So withholding the first holds back the second. Both pass, and `--strict` stops both.
