# Rendered files

## Problem

With real proxies, rendered files gave other answers than Epilog. HAProxy's `map_end` sent `shop.example.com` to the pool of
`example.com`, because the file was in key order. A key of 47 bytes kept nginx from starting. The last block of a prefix never
expired from the file. Each change also read the whole prefix again: 3 s and 870 MiB for a million keys.

The rule is now that the program answers as Epilog's lookup does. `test/compat/maps_test.go` checks it on HAProxy 2.6.12 and
nginx 1.22.1, with about 500 seeded keys and 2,000 subjects for each string map, and 1,000 keys and 1,500 addresses for networks.

## HAProxy

- **Order.** Longest key first is right for `map_end`, `map_sub`, `map_dom` and `map_dir`; `map_str` and `map_beg` use a tree. A flag
  for the match type was rejected: one order serves all, and a wrong flag would misroute. No order is right for `map_reg` or
  overlapping `map_int` ranges.
- **Length order alone would have broken `map_ip`.** Epilog prefers `192.0.2.1` to `192.0.2.1/32`, and the second is longer. The
  network formats drop the shadowed key.
- **`::/8` blocked IPv4 clients**, since HAProxy also looks them up as `::ffff:a.b.c.d`. A map cannot say "no match", so a network
  around that range is written as up to 96 parts outside it. `haproxy-map` does the same when all its keys are networks, because the
  first release told users to load that format with any converter.
- **Not fixable in the file:** a block of `192.0.2.1` also matches `2002:c000:201::1` and `::192.0.2.1`.
- **Reloads get lost.** With a map of 600,000 lines, a `SIGUSR2` 0.15 s after another was ignored, and the old map stayed. The first
  guess, that the master socket refuses connections meanwhile, was half right: of 20 `reload` commands in a row, all exited 0 and 11
  took effect. The others sat in the backlog of a socket that the master then closed. `show version; reload` gets an answer exactly
  when the line is read; repeating until then gave 40 reloads of 40.

## nginx's hash table

| Option for a key over 46 bytes | Outcome |
|---|---|
| Only log the needed `map_hash_bucket_size` | nginx still cannot restart until someone reads the log |
| Refuse the rule set | One long key stops every update at every site |
| Restore the old file when the reload fails | Cannot tell a bad file from a stopped nginx; a stopped nginx would come back with old rules |
| **Write it as an anchored regular expression** | Always loads and answers correctly. Lookups are linear in such keys, and a match resets `$1`. |

The log names the setting and `--nginx-bucket-size`, which move the keys into the hash table. The cost of many regular expressions was
not measured. Keys that differ only in case, which stopped all updates before, become case-sensitive expressions. Making every key
case-sensitive would need an expression for each, so nginx's indifference to case remains.

The number of keys is a second limit, which the file cannot work around. With the default `map_hash_max_size`, 1,000,000 host names
load with a warning and 3,500,000 do not; with the value that the log names, they do.

## Never going back

The index cannot be in the file: templates have no header, and equal rule sets must give equal files or every commit reloads. An
extended attribute would be atomic with the content, but not every file system has them. A state file is written before the rename,
and also when the content is unchanged: after A, B, A, a node that still has B is older. It names the prefix too, which tells a
prefix that became empty from a mistyped one across restarts. A recorded index would block a rebuilt cluster for good, so a
linearizable read overrides it.

## A daemon's output

Inheriting `render`'s standard error makes a caller that captures it wait for the daemon. An unlinked file grows unseen. Instead,
if the pipe is still open 100 ms after the command exits, a detached `cat` drains it until the daemon exits.

## Speed

The prefix is kept in a B-tree and updated by watch events. The file is streamed to the candidate and compared with the old one on
the way, so neither is in memory. Below is the time from a `PUT` to the rename, for 1,000,000 keys and a file of 100 MB, with one
voter. There were three alternating runs of three changes each, on 32 cores at a load average of 130 to 200 from other work.

| Build | Median | Range | Peak memory |
|---|---|---|---|
| Scan at each change, `haproxy-map` | 3.1 s | 2.5 to 3.9 s | 796 to 840 MiB |
| Mirror, `haproxy-map` | 0.33 s | 0.23 to 0.55 s | 323 to 325 MiB |
| Mirror, `nginx-map` | 0.35 s | 0.26 to 0.70 s | 317 to 330 MiB |

What remains is linear in the file. In the first profile of `BenchmarkRenderOneChangeInAMillion`, about 60 ms of each rendering went
to checking bytes, 55 ms to system calls, 55 ms to assembling lines and 30 ms to copying the tree. Unrolling the byte check four times
gained nothing (34 to 42 ns for 70 bytes, against 29 to 35) and was removed. Not tried: keeping formatted lines,
which would double the memory, or copying the unchanged ranges of the old file.
