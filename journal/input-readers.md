# Readers that account for all of their input

## Problem

The list reader had a pattern for each of about fifteen programs. A pattern picked the address or name out of a line and
dropped the rest, so the files came out wrong with exit code 0:

- An `ipset save` with a blocklist and an allowlist blocked both, because the set's name was dropped.
- A rule of an ad blocker, dnsmasq or a response policy zone covers subdomains. Its key does not.
- The export of a cloud's address ranges became the keys `syncToken` and `prefixes`.
- A column was refused only if its name matched one of three patterns, so `action` was and `verdict` was not.
- The refusal of `10.1.0.0/16 nomatch` or of `allow 192.0.2.1;` suggested `--key-column=1` or `--skip-invalid`. The first
  turns an exception into a block, and the second drops it.

## Decision

A reader understands everything in its input or refuses the file at a line. Unknown means refused.

| Question | Options | Choice |
|---|---|---|
| Rule syntax of other programs | A set selector and more patterns; delete | Delete. A chain, a set or a zone gets its meaning from configuration that is not in the file, so no pattern can tell an allowlist from a blocklist. Feeds also come as plain lists or hosts files. |
| `\|\|ads.example^` | Store the domain, with a notice; refuse | Refuse. The key would let every subdomain through. |
| One-word statements, such as `address=/x/` | Store as keys; refuse | Refuse by shape, unless `--exact-keys` is given. Deleting the patterns alone would have stored the lines of a dnsmasq file as keys. Refusing every `=` or `\|` was rejected, because base64 tokens and user IDs contain them. |
| Unknown columns and members | A notice; refuse by name; refuse all | Refuse all but remarks and empty columns. This reverses [the earlier choice](input-notation.md). A spreadsheet with an `owner` column now needs `--ignore-column=owner`. |
| A list wrapped in a mapping | A pattern for each provider; refuse every nested value; refuse by shape | By shape. Nested values are the normal form of a routing table, so refusing them all would break the main use. `{"office": ["10.0.0.0/8"]}` cannot be told from a provider's export, and needs `--keys relative`. A wrapped list of plain names is still stored as one value. |
| The order of a HAProxy map | Ignore; refuse any key that contains an earlier one; refuse two cases | Regular expressions, and a key hidden by an earlier `.suffix`. The general rule would refuse `example.com` before `www.example.com`, which is an ordinary exact map. The file does not name its converter, so `map_sub`, `map_dom` and `map_dir` remain unchecked. |
| TOML and nginx maps | Delete; keep | Keep. Both can account for every statement. The nginx reader now refuses text outside its block, and refuses `.example.com` even without `hostnames`, which the including file may declare. |
| What a refusal suggests | Every option that would let the file through; none that drops text | None that drops text. `--ignore-column` is the exception, and its message states the condition. |
| Lines that end in a bare CR | Detect and convert; refuse | Refuse, naming the cause. Three places guessed at it in three ways. Decoding is now one call of `x/text`. |

The readers and `textfile` lost about 600 lines and gained about 420, and `miekg/dns` is no longer a direct dependency.
That is less than was hoped. Most of what remains reads JSON, YAML, TOML and CSV with line numbers, or sorts entries.

## Wrong guesses

- `Decode` skipped a UTF-8 byte-order mark by hand, on the belief that the library would replace invalid bytes after it.
  It passes them through.
- The plain `bufio.ScanLines` searches a long line again after every read, and the decoder reads 4 KiB at a time. A wrapper
  that remembers the searched length had to come back.

## Checks

Nine samples, one for each text syntax, were saved again in 191 ways and passed to `diff`.

| Result | Variants |
|---|---|
| The same entries | 135 |
| Refused with the line | 28, among them bare CR and an extra column |
| Other entries, because the content was changed | 28, among them a nested number written as a string or as `1.0` |

Fuzzing found no fault: 111,000 inputs through every format, 499,000 through `ScanLines` and 36,000 through the CSV reader.

## One reader for documents, and a simpler sort

JSON and YAML each had their own code for mappings, arrays and `--flatten`. YAML, and TOML through it, is now converted to JSON, with each node
on a line of its own and a table of source lines. Padding the JSON with newlines would have needed no table, but TOML's tables are not in
the order of their lines. On 300,000 random YAML documents, the two readers differed on 154 in their entries or in whether they refused. The four
that were inspected had a mapping that merges only an empty one, which `--flatten` had dropped silently.

`apply` of one changed key among 1,000,000 records, four alternating runs at a load average of 8:

| Variant | Time | Decision |
|---|---|---|
| Runs sorted during parsing, then merged in partitions | 1.51 to 1.64 s | Replaced |
| A concurrent quicksort | 1.56 to 1.85 s | Kept: about 45 lines fewer |
| The same, without copying the entries in their order | 2.42 to 2.82 s | Rejected |
| That, and without decoding in batches | 3.32 to 3.68 s | Rejected |

A wrapped list of host names, such as `{"version": 1, "domains": [...]}`, is now refused like one of networks.
