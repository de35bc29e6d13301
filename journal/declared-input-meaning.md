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
| The order of a HAProxy map | More patterns; store the order; always require the match type; require it when the order may matter | The last, with `--haproxy-match`. A stored order has no place for a later `put`. A map of networks, or with one value, needs no flag. |
| Without a match type | Refuse any change of order; only nested keys; also words and patterns | The first. The last was tried, with a notice for reordered host names and paths, so that a routing table needed no flag. But `/admin deny` before `/public allow` then gave `allow` for `/public/admin` under `map_dir`, with exit code 0. Most tables of hosts now need `--haproxy-match str`. |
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

`diff` of 1,000,000 entries, one run each on a busy machine.

| Input | Before | After |
|---|---|---|
| HAProxy map of unsorted host names, `--haproxy-match str` | 2.5 s | 2.1 s |
| The same with `--haproxy-match end` | 2.5 s | 5.1 s |
| The same with one value, and no match type | 2.5 s | 3.3 s |
| HAProxy map of addresses, which are sorted to find two values for one network | 2.6 s | 4.4 s |
| List with `--key-column 1` | 7.8 s | 7.6 s |
| JSON Lines | 1.6 s | 1.8 s |

While host names without a match type were checked only for nesting, each key's prefixes and suffixes were looked up: 25 s, and 9.6 to 14.6 s for only the
sizes that some key has. Refusing every change of order needs no table, so only `end` has one now.
