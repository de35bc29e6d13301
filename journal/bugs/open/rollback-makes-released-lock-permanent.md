# A rollback brings back a released lock as a permanent key

**Found by** an independent tester (a model). **Not fixed yet.**

40c47cac has it too, without a notice. etcd.md describes it and the command prints a notice.

- **Steps:** Put a lock key with a lease, note an index, and delete the key, as `Mutex.Unlock` does. Roll the prefix back to the index. Revoke the lease.
- **Expected:** No key outlasts the lease.
- **Got:** The key stays for ever. By etcd's lock protocol every later locker then waits for it.
- **Repeats:** 2 of 2 at a502351b. `--control` (the lease ends before the rollback) passes.
- **Cause:** `chooseEntry` in internal/leader/policy/target.go restores a value of a living lease without its lease, whoever deleted it.
- **Untried fix:** Restore it only if a publication removed or detached it, or ask for confirmation.

**Test.** The reproducer `rollback-makes-released-lock-permanent`, which is expected to fail.
