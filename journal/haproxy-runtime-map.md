# Changing HAProxy's map without a reload

## Problem

With 500,000 entries and 20 changes/s, a block took 2.4 to 2.8 s and a whole core to reach HAProxy, because each change rewrote the file and reloaded.

## What HAProxy makes atomic

From the management guide, and `map.c`, `pattern.c` and `cli.c` of 2.6.12:

| Command | Behaviour |
|---|---|
| `add map` with a payload | Takes the lock for each entry, so other threads see a part. With transactions sent entry by entry, the test's checker failed within 0.4 s. |
| `prepare map`, `add map @N`, `commit map` | Atomic, but a version is a whole map. Nothing can be shared with the current one. |
| `add map` | Appends. That is wrong for lookups that return the first match, since the file has the longest key first. `get map` tells which lookups the configuration makes. |
| `del map`, `set map` | Visit every entry. `set map` reports success when a converter rejects the value, so `get map` reads it back. An argument cannot be empty. |
| `clear map @N` | Visits every entry for each 100 that it frees, under the write lock. A failed version is therefore left for the next commit, and a refused entry is not sent twice. |
| Any connection | Stays with the old process after a reload, so each update opens one. |

A commit takes no lock against lookups. By the source, a lookup of nested networks that straddles it can skip an entry of each version. That window is nanoseconds, was not observed, and no client can close it.

## Transactions of several keys

| Option | Outcome |
|---|---|
| One payload | Not atomic |
| A small map of changes in front of the large one | Would be atomic and fast, but every rule in the configuration would need two lookups and a value for "deleted". Not built. |
| **A whole new version** | 2.7 to 3.8 s for 500,000 entries, of which HAProxy takes about 2 to add them |
| The same, with a connection for each payload, which avoids a prompt for each line | 1.2 to 1.6 s against 1.8 to 2.3 s for the adding alone. Each payload would have to prove that it reached the same process. Not adopted. |

Expiry would make a large blocklist replace itself constantly, so its keys go one by one, widest network first. Each lookup then answers as before or as after.

## Deletions

The guess was 5 ms for a deletion among 500,000. HAProxy 2.6 takes 25 to 35 ms on an idle host and 65 on a busy one: about one cache miss for each entry. That is 0.24 to 0.35 cores for ten a second,
against 0.02 in HAProxy 3.0, which has an index. `del map #REF` would compare only pointers, but needs a dump of the map, and still walks to every recent entry. It was not built.
A backlog of deletions is timed, and becomes a replacement once that is sooner.

## The file

| Option | Outcome |
|---|---|
| Rewrite it every second | A rewrite takes 0.2 to 0.3 s of CPU |
| Append lines, and comment out deleted ones in place | Cheap, but a reader sees a mixture, and a torn line can be a far wider network |
| Rewrite it rarely, and confirm from the running map | `--wait` passes at once, and a restart then undoes a confirmed block |
| **Rewrite it rarely, and confirm only what both have** | `--wait` takes up to 5 s at this size. A later start loses nothing confirmed. |

The file gets only states that HAProxy has not refused, since a value that a converter rejects would also stop its next start. Writing a network without formatting it again took
a rewrite of a million from 671 to 448 ms, and from 3 million allocations to 700.

## Noticing a restart

A marker entry would be one more line in a user's map. The process ID, the version and the entry count do the same: a new process has version 0, and `render` always commits one.
Which file that process has read cannot be proved, so it gets the whole map. After a crash of `render`, its next scan is bounded only by the file's index, so a stale endpoint can take back the unconfirmed seconds.

A reload that is still loading is invisible at the socket. With 300,000 entries, a block written just after the signal was confirmed by the old process in one of four tries, and was then missing for 2 s.
Watching who opens the file was rejected without a trial: inotify does not name the process, and no timeout bounds the rest of HAProxy's start.

## Result

[Performance](../docs/performance.md#proxies) has the figures. A new block takes 2 ms, of which nginx's figure suggests that 1 is the way to the replica.

## The assumptions, against 2.6.12 and 3.0.11

Read in both sources, as Debian ships them. The tests of maps and of the socket also passed with a build of 3.0.11.

| Assumption | Source |
|---|---|
| The listing has `curr_ver`, `next_ver` and `entry_cnt`; `get map` prints `type=` and `case=`; `prepare map` prints `New version created` | `map.c`, with the same formats in both |
| `show map NAME` prints an address, the key and the value, only of the current version. It releases its lock after each buffer, and a purge moves its position on. | `cli_io_handler_pat_list`, `pat_ref_purge_range` |
| A commit changes only the version's number, not the revision that keys the cache of lookups. The purge that follows it does the rest. | `pat_ref_commit`; in 3.0.11 also `pat_match_sub` |
| `add map` treats a payload alike in both | `cli_parse_add_map` differs only in the kind of lock |
| A deletion visits every entry in 2.6, and uses a tree in 3.0 | `pat_ref_delete` |
| The master blocks `SIGUSR2` for a reload | `mworker_block_signals`, called in `haproxy.c` |

Read only in 3.0.11: the prompts are `\n> ` and `+ ` (`cli.c`). A file's line is read into one buffer, is a comment only after a leading `#`, ends its key at a space or a tab, and loses the
spaces around its value (`pat_ref_read_from_file_smp`). No assumption was found wrong. Releases from 3.1 on, whose master no longer reads the configuration, were not checked.
