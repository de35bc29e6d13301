# Rules for nginx's old Lua workers

After a reload, an old worker answers on its open connections, while `--wait` passes on the reports of the new workers. It cannot keep a watch or report, because nginx never ends a worker
with a running timer. Testers found four bugs in its catch-up from a node at each lookup. These options were compared by reasoning, not measured.

| Option | Why not, or why |
|---|---|
| Repair the catch-up | `set_by_lua` and the filters cannot wait, and a node can hang. |
| Raise an error if the successor has a later index | Every reload under steady changes would fail requests in those phases. |
| Hold `--wait` back while an old worker runs | One WebSocket would fail every wait. |
| Read the successor's cache at each lookup | Chosen. The file already has every transaction, and reading it needs no node and no yield. |

**The invariant.** The first worker reports an index only once its cache has it. If it cannot write the cache, it first announces that, and old workers then ask a node or fail.
Failing `--wait` instead was rejected, because a full disk would then fail every wait while nginx is current. An nginx without any usable directory can announce nothing, so its waits do fail, now also with one worker.

**Finding the file.** A reload can change `cache_directory`, `site` or the endpoint, and with them the cache's path. So the first worker writes that path to a file whose own path depends on no option.
A file of another cluster or site counts only if it was written after the old worker's own scan, since it may be a leftover. So does one whose writer has gone back to a lower index, as after a restore.
The first version missed that case, and skipped the new transactions as known ones; `TestOldLuaWorkerFollowsItsSuccessorToALowerIndex` shows it.

**Two writers.** The old and the new first worker overlap for 100 ms, and the old one can replace the file. So can another binary or container. A first worker compares inodes before each report, and then [reports what the other's file has](bugs/rendering/lua-containers-with-one-cache-volume-fail-waits.md).
The first version let the announced worker own the file, which failed for containers and for a writer that was terminated.

**What remains of the catch-up.** Without a successor, as when nginx quits, a lookup asks a node as before. So it does if the cache is older than `max_staleness`.

**Cost.** A lookup in an old worker opens three small files. If the successor has written pages that are newer than the worker's rules, the lookup reads them all without a pause, once for each such write.
The first worker makes one `statx` call for each line of its watch.

One run of 60 s had 200,000 keys, steady writes, a reload before a fifth of its waits, and changes of `cache_directory`, on a busy machine. All of its 284 lookups in `set_by_lua`, on connections that were opened earlier, had the confirmed value.
The median request took 5 ms, the 90th percentile 160 ms and the slowest 300 ms. The slow ones probably read the pages, which was not checked.
