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

**A new server** has no previous state. Giving the wider keys a placeholder would break `shop.test` because of a stray `"shop.test "`. Leaving the entry out gives a wrong answer
if a wider key exists. So in that case only, `render` writes no file.

**Left as it was.** A value that the format cannot hold is replaced, not withheld, so that a block with a stray newline still blocks.
