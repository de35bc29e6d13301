# One large import can make the voters refuse puts for good

**Found by** an independent tester (a model). **Not fixed yet.**

- A regression from 40c47cac, which takes the same import and deletion and keeps accepting puts.
- Steps: three voters with 300 MiB each; `epilog import --prefix s/` of 180 MiB in one transaction; 3 s later `epilog del --prefix s/`.
- Expected: the import is refused, or puts resume after the deletion, as the error and troubleshooting.md advise.
- Got: the import commits. Every put then gets `overloaded`, with 85 MiB free and no imported key left; still so after 40 s, and after a restart of all voters. The log repeats "write checkpoint N: no space left on device", always for the same N. `status` names that, but ends with "Writes are available".
- Promise: nodes.md, Disk faults ("until a checkpoint has freed the log"); journal/voter-disk-reserve.md ("a refusal ends by itself unless the data really fills the disk").
- Repeats: 2 of 2 (one voter, three voters). 40c47cac passes 2 of 2, though only because the deletion precedes its next mark. `--control` (100 MiB) passes.
- Cause: (1) store/reserve.go `MeasureSpace` counts only the log since the base. The early checkpoints move the staged fragments into the base, so the estimate returns to its minimum, and staging goes on. The first checkpoint after the commit writes the whole transaction again, beside the staged copy (`written_bytes` = its full size). (2) store `writeCheckpoint` writes only `marks[0]`, so a mark that cannot fit blocks every later one, including that after the deletion. The early mark is now made within a second of the commit, so no operator can precede it.
- Variant, seen in 2 of 5 runs: a later import of 120 MiB over 120 MiB on 380 to 400 MiB got no answer for 30 and 180 s (the manual says 10 s). In the run with a log, a checkpoint failed for good during the staging, just after a new compression table; a deletion did not help, a restart did. `--voters=1 --disk-mib=380 --mib=120 --imports=3 --import-timeout=30`.
- Untried fix: add the size of open and of committed but unconverted stagings to `CheckpointSize`, and refuse a transaction whose conversion cannot fit. After ENOSPC, skip to the newest mark, and let the leader mark again without waiting for `checkpointTimeout`.

**Test.** The reproducer `large-import-refuses-puts-for-good`, which is expected to fail.
