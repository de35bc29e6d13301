# An input's meaning is declared, or the input is refused

## Problem

[The readers](input-readers.md) accounted for every line, but still guessed what a file meant. Each of these exited with 0:

- A feed of JSON Lines shrank to one record. That was read as a mapping, `--key-column` was ignored, and the block was lifted.
- `[Pp]artnerbot allow` before `.*[Bb]ot.* deny` was rendered in the other order.
- `--value-column` cut a URL at `#`, and `--ignore-column` reduced a range to its first address.
- A ConfigMap was updated between two of its files, and one rule set held both versions.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A flag that a reader does not use | A table of the flags of each format; readers mark what they apply | Mark. One format has several shapes: `--key-column` applies to a JSON array of records, and not to a JSON mapping. One file of a directory suffices, and so does an empty file, because a feed may be empty for a day. |
| Record or mapping | The second object; the flags and the first object | The second option. One record of unknown fields without flags is still a mapping, but two such records were never accepted. |
| The order of a HAProxy map | More patterns; store the order; always require the match type; require it when the order may matter | The last, with `--haproxy-match`. A stored order has no place for a later `put`. Requiring the flag would refuse every table of hosts. |
| Without a match type | Refuse any change of order; only nested keys; also words and patterns | The last. Under `map_sub` any two keys can match one subject, so the first option refuses nearly every map. Reordered host names and paths get a notice, and that is the one case in which an accepted file can answer differently. |
| A changing directory | Resolve each link once; compare listings before and after | Compare. It also covers `git pull` and `rsync`, which swap no link. The command fails instead of reading again, because a non-atomic import has already written. |
| Duplicates in a non-atomic import | Keep the keys; spill to a file; keep hashes | 16 bytes of hashes for each entry, 64 MB for 4,000,000. A container may have no writable directory. The notice names lines, not the key. |
| A dropped field that is a higher address | Refuse by the header's name; always refuse | Always, with `--last-column` as the answer in both cases. Headers differ by provider and language. |
| A capital in a list of hosts | Convert by the majority; convert or refuse | Convert or refuse. With the majority alone, `Promo.example.com` would be another key once the feed shrank to it. |
| Lines that end in a bare CR | Refuse; convert | Convert, in one place, if the first 16 KiB have no LF. Excel still offers that format. This reverses the earlier choice. |

## Checks

`TestImportedHAProxyFilesGiveTheSameAnswers` and `TestImportedNginxFilesGiveTheSameAnswers` give each proxy a generated file and its rendered form.
`-import-files 100` runs 100 seeds of each format instead of 8, and at least 31 files of each were accepted. The tests found three faults:

- Two `geo` ranges on one line were ordered by their line, so the later did not count as later.
- `10.0.0.0/255.0.0.255` is no network to Epilog, so it was stored as text. HAProxy takes any mask.
- An nginx file whose first line ended inside a statement was read as a HAProxy map.

18 samples were saved again in 397 ways and passed to `diff`. That showed the refusals of bare CR and of a `remarks` column, and two misreads of a
table without a header: a title row and a quoted row that was commented out both became keys. Such a table still needs other flags if its columns change.

Reading HAProxy's `pattern.c` showed that `map_beg` takes the longest key and not the first, and that `::/0` matches IPv4 clients.

## Cost

`diff` of 1,000,000 entries, one run each on a busy machine. About 3 s of the first row's increase is a check of keys that is not part of this change.

| Input | Before | After |
|---|---|---|
| HAProxy map of unsorted host names, no match type | 2.5 s | 14.6 s |
| HAProxy map of addresses | 1.9 s | 5.4 s |
| List with `--key-column 1` | 7.8 s | 7.6 s |
| JSON Lines | 1.6 s | 1.8 s |

Looking up every prefix and suffix of each key took 25 s for the first row. Only sizes that some key has are looked up now, and `--haproxy-match str` skips the check.
