# Which changes may pass a withheld transaction

## Problem

A later change may pass only if no request then gets an answer that the store never gave. That depends on which keys can match one request. `render` assumed that one
of two such keys contains the other. That admitted a client under `map_dir`, and delayed a block under `map_str`.

## Options

| Option | Outcome |
|---|---|
| A better rule on the keys | Impossible. `files = allow` beside `board minutes = deny` must wait under `map_dir`, and pass under `map_str`. The file is the same. |
| Read the proxy's configuration | Not built. Its path is unknown, and it may be in another container. |
| Require a declaration | Every existing command would stop at the upgrade, although most never meet a withheld key. |
| **The safe rule by default, and `--lookup` to narrow it** | A `haproxy-map` assumes that any two keys overlap, and that the first in the file answers. HAProxy's socket tells the kind itself. The failure names the flag. |

A template keeps the nested rule, which is safe for exact keys, prefixes, suffixes and networks. Its order is unknown, so the only wider rule is `--strict`. As a default, that would
let one pool with invalid JSON stop every other.

## Check

The seeded test of the selection runs 300 histories with a lookup by prefix and 300 by substring, and compares each answer with all that the store has given.
