# Key types

This replaces the first four decisions of [input-notation.md](input-notation.md), and the one on `del`.

## Problem

The commands took a word such as `block` or `allow` in a prefix as a sign that a key ends in a host name or an address,
and converted it. `put cms/blocks/Footer.md` wrote `footer.md` while `get` returned the old value, `--if-mod-index 0`
gave a lock two holders, and `del pages/Example.com` deleted another key. `versions/1.2.3.x` became a network under any
prefix. The earlier entry chose the words because "a flag is forgotten in an incident". It missed a third option: a
declaration that is stored with the prefix, so nobody has to remember it.

Separately, one feed line, `0.0.0.0/0`, passed every guard, and `diff` exited with 0 on a file that `apply` refused.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a command learn the type? | Read the guards every time; only for keys that look convertible; convert in the leader | Every time, and linearizably before a write: with a stale answer, `del` would succeed and leave the block. Looking convertible is another guess, since a guard's prefix can end anywhere. The protocols promise byte strings. |
| `get` and `del` of another spelling under a key type | As written if it exists; always convert | Always. Reading first made the key depend on the data, so a condition and its put could name different keys. |
| What does a list hold? | The kind of its first entry; the majority of all; the majority of a sample | The first 50,000 entries. With the first entry, one heading plus `--skip-invalid` would keep the heading and skip the whole feed. All entries would end the bounded memory of `import --non-atomic`. |
| Which names count as "mostly host names"? | Any dotted lowercase name; only those with a real top-level domain | The second, or `disks.get`, `disks.list` and `disks.setLabels` would be refused. The suffix list now decides only a refusal, never a conversion. |
| `::ffff:192.0.2.7` and `fe80::1%eth0` without a type | Keep, since `netip` prints them so; refuse | Refuse. No lookup finds them, and a script that relied on the conversion would silently stop blocking. |
| Do `--min-prefix-length` and `--protect` imply `--network-keys`? | Yes; no | No, so a prefix with `v4/` and `v6/` below it can have them. They read any spelling that `netip` parses. An IPv6 network that contains the mapped addresses counts as all of IPv4, because a proxy may map a client's address. |
| Who evaluates the guards for `diff`? | A dry-run flag on a transaction; the command; the node | The node, at `POST /v1/ruleset/check`, with the leader's own functions. An older leader would ignore a new flag and commit, and a pull request's token should not be able to write. The command would need a second implementation, and the keys under a wider guard. |

A check uses the memory budget of reads, where a body over 16 MiB runs alone.

## Cost

One voter on loopback, three alternating runs, on a 32-core machine at a load average of 20 to 30.

| Command | ca4a3d0 | Now |
|---|---|---|
| `diff` that adds 1,000,000 addresses under a guard, s | 1.0, 1.0, 1.1 | 4.3, 3.5, 3.2 |
| `diff` that deletes 1,000 of 1,000,000, s | 1.1, 1.2, 1.2 | 1.5, 1.4, 1.6 |
| 50 `put` commands, s | 3.5, 3.5, 2.9 | 3.4, 3.4, 3.3 |
| 50 `get` commands, s | 3.1, 3.2, 3.0 | 3.4, 3.2, 2.9 |

Starting the process hides the extra read here. From a distant site, a write takes one more round trip to the leader;
`--exact-keys` skips it.

## Tests

`TestCommandsKeepAnyKeyExactlyOrRefuseIt` runs random commands on spellings that a conversion would merge, and compares
the store with a map after each. On ca4a3d0, 9 of its 12 seeds fail.

Reading the guards first changed one exit code by accident: with a wrong endpoint path, `get` exited with 3, which means
that the key is absent. An existing test caught it.

## Finding keys that were converted

The store never saw the original spelling, so it must come from elsewhere. In a trial, the ca4a3d0 binary converted keys
through `put`, `apply` and a Consul import, and the new one then opened its data.

| Method | Found |
|---|---|
| `diff` with the original file | All 3 names of the list and all 4 keys of the Consul entry, beside their original spelling |
| `"exact_key":true` in the old binary's `export` | The one key that a later `put` had missed |
| A pattern over `list --keys-only` | All 4 keys that `put` had converted, among other keys. It gives only candidates. |

## Changes after a review

- **Every entry decides what a list holds.** A sorted list starts with its capital letters, so a sample of 50,000 missed that most
  were lowercase host names. Entries now wait up to the size of one transaction. A longer non-atomic import is refused if a later part changes the majority.
- **`diff` skips the check if no guard or freeze overlaps the prefix.** Under a guard, 1,000,000 added addresses took 5.9 s against 1.5 s on a loaded machine,
  and raised the replica's peak memory from 95 to 538 MB. Three concurrent bodies of 290 MB reached 756 MB. That is too much for a caller without a token, who now gets 4 MiB.
- **`omitempty` does not omit `false`** in the client's JSON library, so the previous release refused every `guard set` for its `host_keys`.
