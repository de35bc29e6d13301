# Reading rule sets

## Problem

`apply` deletes whatever its input lacks, so a file that is misread is worse than one that is refused.

## Decisions

| Ambiguity | Options | Choice |
|---|---|---|
| Is a key full or relative to the prefix? | Guess per key; one rule for all formats; by format | Records are full, as `export` writes them. Other forms are relative, and a relative key that starts with the prefix stops the command. A guess per key would map `a` and `p/a` to one key. |
| CSV without a header | Take the first two columns; refuse | Refuse, unless `--no-header` is given. A header such as `host,backend` would be published as a rule. |
| YAML scalars | Decode to Go values; keep the text | Keep the text, because decoding turns `1.10` into `1.1`. It costs a converter from YAML nodes to JSON. |
| Several words on a list's line | Take the first; refuse | Refuse, except for hosts files. An error page saved by a download script then fails. |
| Other encodings | Detect; refuse | UTF-8, or UTF-16 with a byte-order mark. The rest is refused with a line number. |
| A duplicate key in `import` | Refuse; last wins | Last wins: a streaming import cannot remember every key. A batch waits for any batch in flight that shares a key. |

## Trial with resaved files

Samples of each format and a site list were resaved in 187 ways, such as with other separators, encodings, line endings
and title rows. None crashed a parser. Three results changed the code:

- A CSV file that had lost its value column was read as a list, which set every route to `1`. Treating a one-column
  table as a list was a wrong guess; it now needs `--value`.
- `Europe` and `europe` became two regions. Such a site list is now refused.
- A JSON array in a `.jsonl` file was refused, and is now read.

JSON comments and trailing commas stay refused, with a message that names them.

## Rendering

A key or value that the output cannot represent fails the whole file, because skipping it would publish part of a rule
set. nginx 1.22 and HAProxy, run on rendered maps, returned the stored values for the keys `default`, `include`, `~.*`
and `\q`, including a value with a quote, a semicolon and a trailing backslash.
