# `--wait` passed after another program had overwritten a rendered file

**Found by** an independent tester (a model).

**How it showed.** Configuration management put its placeholder over the file and reloaded nginx. `render` left it there, and `apply --wait` and `status --stale` passed.

**Cause.** `render` looked at the file only when a key changed, and extended the confirmed index with the watch's progress.

**Fix.** The state beside the file records its inode, size and modification time. Before each report, `render` compares them. After a difference it confirms no index until it has rendered and reloaded again.
The record is on disk and not in the process, so two processes that render one file do not repair each other's versions without end.

**Second fix.** Another tester (a model) showed that of two processes on one file, only the one that repaired it reloaded its proxy. Each now checks once a second whether its proxy has loaded the file's current version.

**Third fix.** A developer (a model) found by reading that the other process still confirmed until its reload had ended, which `--min-interval` or a command that hangs can delay for long.
The version in the reload record now starts with an ID that changes at each repair, and a process confirms nothing while that differs from the one it has loaded.
Comparing whole versions was rejected: under a stream of commits one of two processes is nearly always a version behind, and `--wait` could starve.

**Fourth fix.** A tester (a model) showed two regressions of the second. That check reloaded another program's file, which had not passed `--check`, once the reload record was deleted too.
It also loaded and confirmed an older index that a cut-off site's process had written after the file was deleted. A process now reloads a file that it has not just installed only if the state describes it, at its own index or later.
Otherwise it renders again. The older index in the file itself was [fixed later](deleted-shared-file-goes-back.md).

**Cost.** A manual edit lasts about a second. A `--reload` command that rewrites the file makes `render` repeat itself, and never confirm. A report that was sent before the change counts for up to a second.

**Tests.** `TestRunRepairsAFileThatAnotherProgramChanges`, `TestRunReloadsAFileThatAnotherRenderHasRepaired`, `TestOverwrittenFileIsNotConfirmed`, `TestForeignOrOlderFileIsNeitherReloadedNorConfirmed` and `TestFileThatAnotherRenderHasRepairedIsNotConfirmedBeforeItsReload`.
