# The archiver wrote below an unmounted volume

Found by an independent tester (a model).

**How it showed.** After an unmount of 15 s no later state was restorable, and no metric showed it.

**Cause.** Each upload created every missing directory, and the archiver trusted its own record of the archive's end.

**Fix.** Only the start creates `incomplete/`, and an upload fails without it. An archiver that starts during the unmount cannot tell, so before each segment it also checks that its previous one exists, and otherwise returns to the location's end. A missing or damaged table that the periodic check finds is now a recorded gap.

**Cost.** One read of one byte for each segment.

**Tests.** `TestUnmountedVolumeLosesNoState`, `TestMissingSegmentCausesOneCheckpoint`.
