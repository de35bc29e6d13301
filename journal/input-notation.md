# Storing entries so that they match

The guessing from prefix words that this entry chose was later removed; see [key-types.md](key-types.md).

## Problem

Lookups compare bytes. A range, a netmask, `block/2001:DB8::/32` in a record or a `put`, and `Ads.Example` in a hosts
file were all stored with exit code 0 and never matched. A Consul export was stored in base64. A CSV file lost its
`expires_at` column, the space in `"Bearer "` and the row `#promo,pool-a`. Meanwhile a list that named an address twice
was refused, which was 10 of 228 real lists.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is a key converted? | In the server; in the commands | In the commands. The protocols promise byte strings, and a guard can require network keys there. |
| Which keys are addresses or hosts? | All that parse; only lines of lists; by context | By context. Converting all that parse breaks `upstreams/10.0.0.1:8080`, `versions/1.2.*` and `pages/README.md`. Converting only lists leaves `put block/...` wrong. So unambiguous network notations are converted in every key, and the rest in list entries. |
| How does `put` know that a key is a list entry? | A flag; the value `1`; a word such as `block` in the key | The word. A flag is forgotten in an incident. The value is not known to `get` and `del`, and `1` is also a weight and a feature flag. This is a heuristic: `put bad/192.0.2.1:80 1` is stored as written. |
| `routes/Shop.Example.com` | Keep; convert; refuse | Refuse, for seven top-level domains. `System.Net` has the same shape, so converting can be wrong. The whole public suffix list would refuse `README.md` and `DB.Host`. |
| A port, URL, wildcard or host bits | Drop the extra part; refuse | Refuse, with `--widen`. Dropping blocks a whole file host for one URL, and a line cut to `192.0.2.0/2` would block a quarter of the Internet. |
| `010.0.0.1` | Decimal; octal; refuse | Refuse, unless all four octets are padded, as in DShield's and eMule's lists, or both readings agree. |
| Export, then import | Records are exact; export writes `key_base64`; export marks the key | `"exact_key": true` on the few keys that would change. Exact records leave the fault, and base64 breaks scripts that read `.key`. |
| `del` of a misspelled key | Delete both spellings; read first | Read first. Deleting both was the first plan, but then removing a key that never matched lifts the block that does. |
| Equal values with different expiries | Refuse; first wins; longest wins | Longest. Each feed's block then lasts at least as long as it asked. |
| A Consul or etcdctl export without `--format` | Decode; refuse | Refuse, naming the format. A record of our own may have a member `flags`. |
| `etcdctl get` without `-w json` | Pair the lines; refuse | Refuse. With etcdctl, a value of two lines prints exactly like a value and a key. |
| Unknown columns | Ignore; refuse; by name | A notice, but a refusal for names that suggest an expiry, a state or part of a network. Refusing all would refuse nearly every spreadsheet. |
| YAML's nested `0644` | 420; 644; a string | A string, with a notice. YAML 1.1 and 1.2 disagree. |

## Libraries

`netipx` splits ranges, `x/net/idna` and `publicsuffix` judge host names, and `miekg/dns` reads zones. Version 4 of the
YAML library reads `"\/"`, which version 3 does not. Both refuse `%YAML 1.2`, so that directive is rewritten.

`encoding/csv` does not say whether a field was quoted, and its strict mode refuses JSON in a TSV file. Its lazy mode lets
an unclosed quote swallow the following rows. The reader uses the lazy mode and compares each quoted field with its source.

TOML was first validated by `toml.Unmarshal`. That took 53 s for 200,000 keys. The library's parser alone is linear, so
redefinitions are now checked while the tree is built.

## Speed

CPU seconds of `BenchmarkLoadMillionShuffledEntries`, including the generation of its input, with `GOMAXPROCS=2`. Three
alternating runs on a 32-core machine at a load average over 100, so only large differences count.

| Input | b42310f | With the checks | With fast paths and a one-pass merge |
|---|---|---|---|
| Records | 5.8, 6.0, 5.8 | 4.8, 4.6, 4.9 | 4.5, 4.8, 4.1 |
| Records of networks | 5.5, 5.0, 4.5 | 4.8, 4.5, 4.2 | 4.0, 4.5, 3.4 |
| YAML | 8.6, 8.8, 7.5 | 7.1, 6.1, 8.7 | 7.1, 6.3, 7.8 |
| CSV | 5.0, 4.6, 4.6 | 4.0, 5.6, 4.0 | 3.7, 5.3, 4.0 |
| Quoted CSV | 5.2, 5.5, 4.8 | 5.3, 5.9, 5.9 | 4.3, 4.0, 4.2 |
| IPv4 list | 5.1, 4.4, 4.3 | 3.7, 3.5, 3.8 | 2.8, 3.7, 3.2 |
| IPv6 list | 5.9, 5.2, 5.3 | 5.4, 5.0, 4.2 | 4.2, 4.7, 4.2 |
| Hosts file | 4.7, 4.4, 4.7 | 6.9, 7.1, 6.5 | 4.4, 3.6, 3.7 |

The middle column is from an earlier series, in which b42310f took up to 20% less. Sending every host through IDNA made
hosts files slower, so names that are already canonical skip it. Records gained from reading tokens instead of unmarshalling
a struct. Merging sorted runs in pairs was half of the profile, mostly cache misses; one pass over all runs replaced it.

## Trial with resaved files

Samples of ten kinds and real etcdctl output were resaved in 244 ways. None crashed a parser or lost data silently. Three
results changed the code: a zone file with CR line endings, the time zone `+0000`, and YAML and TOML errors that did not show
the tab or no-break space that caused them.
