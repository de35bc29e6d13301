package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func readGauge(t *testing.T, receiver *logReceiver, name string) float64 {
	families, err := receiver.GetMetrics().Gather()
	testutil.RequireNoError(t, err)
	for _, family := range families {
		if family.GetName() == "epilog_archive_"+name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("the archiver has no metric %s", name)
	return 0
}

// newOlderArchive returns an archive with three checkpoints, and indexed log between them.
func newOlderArchive(t *testing.T) (*modelCluster, *Archive) {
	cluster, archive := newModelCluster(t, 6), openDirectory(t)
	receiver := cluster.newReceiver(archive, modelBlockInterval)
	cluster.commitRandomBlocks(3)
	for range 2 {
		cluster.archiveCheckpoint(receiver)
		cluster.commitRandomBlocks(mergedTableCount + 5)
	}
	cluster.archiveCheckpoint(receiver)
	return cluster, archive
}

func TestArchiverFindsDamageBeforeItsNewestCheckpoint(t *testing.T) {
	flipLastBit := func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		content[len(content)-1] ^= 1
		return os.WriteFile(path, content, 0o600)
	}
	truncate := func(path string) error { return os.Truncate(path, 0) }
	for name, test := range map[string]struct {
		kind             kind
		number           int
		damage           func(path string) error
		expectedGapCount int
	}{
		"intact":           {kindCheckpoint, 0, func(string) error { return nil }, 0},
		"empty checkpoint": {kindCheckpoint, 0, truncate, 1},
		"chunk":            {kindCheckpoint, 1, flipLastBit, 1},
		"page":             {kindSegment, 10, flipLastBit, 1},
		"missing segment":  {kindSegment, 10, os.Remove, 1},
		"bucket":           {kindSmallIndex, 0, flipLastBit, 1},
		"missing index":    {kindSmallIndex, 0, os.Remove, 1},
	} {
		cluster, archive := newOlderArchive(t)
		damaged := listKind(t, archive, test.kind)[test.number]
		testutil.RequireNoError(t, test.damage(filepath.Join(archive.location, damaged.formatName())))
		for range 2 { // A later pass, or another archiver, records nothing more.
			receiver := cluster.newReceiver(archive, time.Second)
			receiver.CheckpointInterval = time.Hour
			testutil.RequireNoError(t, receiver.scrubOlderObjects(t.Context()))
			testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
			if gaps := listKind(t, archive, kindGap); len(gaps) != test.expectedGapCount {
				t.Fatalf("%s: the gaps are %v, expected %d", name, gaps, test.expectedGapCount)
			}
			expectedTime := float64(test.expectedGapCount) * time.Duration(cluster.chain.Time).Seconds()
			if actual := readGauge(t, receiver, "gap_timestamp_seconds"); actual != expectedTime {
				t.Errorf("%s: the time of the gap is %v, expected %v", name, actual, expectedTime)
			}
		}
	}
}

// observedStore calls beforeOpen for each read.
type observedStore struct {
	objectstore.Store
	beforeOpen func(name string)
}

func (s observedStore) Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	s.beforeOpen(name)
	return s.Store.Open(ctx, name, offset, size)
}

func TestRetentionDuringAScrubIsNoDamage(t *testing.T) {
	cluster, archive := newOlderArchive(t)
	receiver := cluster.newReceiver(archive, time.Second)
	cutoff := listKind(t, archive, kindCheckpoint)[1].time + 1
	receiver.archive = &Archive{objects: observedStore{archive.objects, func(string) {
		testutil.RequireNoError(t, archive.applyRetention(t.Context(), cutoff, 0))
	}}}
	testutil.RequireNoError(t, receiver.scrubOlderObjects(t.Context()))
	if gaps, checkpoints := listKind(t, archive, kindGap), listKind(t, archive, kindCheckpoint); len(gaps) > 0 ||
		len(checkpoints) != 2 {
		t.Errorf("the gaps are %v and the checkpoints %v, expected none and 2", gaps, checkpoints)
	}
}

// With steps of one byte, 300 segments stand for a checkpoint and a log that are far larger than a day of steps.
func TestScrubberPassesALargeArchiveWithinADay(t *testing.T) {
	cluster, archive := newModelCluster(t, 6), openDirectory(t)
	receiver := cluster.newReceiver(archive, modelBlockInterval)
	cluster.archiveCheckpoint(receiver)
	cluster.commitRandomBlocks(300)
	cluster.archiveLog(receiver)
	base, chain, err := archive.planReplay(t.Context(), Target{})
	testutil.RequireNoError(t, err)
	isRead := map[string]bool{}
	observed := &Archive{objects: observedStore{archive.objects, func(name string) { isRead[name] = true }}}
	reader := scrubber{minStepSize: 1}
	for range 24 * time.Hour / replayCheckInterval {
		reader.stepTime = time.Time{}
		testutil.RequireNoError(t, reader.verifyNextParts(t.Context(), observed, base, chain))
	}
	if len(isRead) != 1+len(chain) || len(chain) < 300 {
		t.Errorf("a day of steps has read %d objects, expected a checkpoint and %d segments", len(isRead), len(chain))
	}
}

func TestNewArchiveReportsItsBegin(t *testing.T) {
	cluster, archive := newOlderArchive(t)
	oldest := listKind(t, archive, kindCheckpoint)[0]
	for retention, expected := range map[time.Duration]int64{1e6 * time.Hour: oldest.time, time.Nanosecond: 0} {
		receiver := cluster.newReceiver(archive, time.Second)
		receiver.Retention, receiver.CheckpointInterval = retention, time.Hour
		testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
		if actual := readGauge(t, receiver, "begin_timestamp_seconds"); actual != time.Duration(expected).Seconds() {
			t.Errorf("with a retention of %v the archive begins at %v s, expected %d ns", retention, actual, expected)
		}
	}
}

func TestRunScrubsOlderObjects(t *testing.T) {
	cluster, archive := newOlderArchive(t)
	damaged := listKind(t, archive, kindCheckpoint)[0]
	testutil.RequireNoError(t, os.Truncate(filepath.Join(archive.location, damaged.formatName()), 0))
	archiver := cluster.newReceiver(archive, time.Millisecond).Archiver
	archiver.CheckpointInterval = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- archiver.Run(ctx) }()
	defer func() {
		cancel()
		testutil.RequireNoError(t, <-result)
	}()
	testutil.WaitUntil(t, "the damaged checkpoint has a gap", func() bool {
		gaps := listKind(t, archive, kindGap)
		return len(gaps) == 1 && gaps[0].position == damaged.position
	})
}

// unreadableStore fails each read of one object from minOffset on with EIO.
type unreadableStore struct {
	objectstore.Store
	name      string
	minOffset int64
}

func (s unreadableStore) Open(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	if name == s.name && offset >= s.minOffset {
		return nil, &os.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return s.Store.Open(ctx, name, offset, size)
}

func TestScrubContinuesAfterAnUnreadableObject(t *testing.T) {
	cluster, archive := newOlderArchive(t)
	receiver, checkpoints := cluster.newReceiver(archive, time.Second), listKind(t, archive, kindCheckpoint)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(archive.location, checkpoints[1].formatName()), 0))
	receiver.archive = &Archive{objects: unreadableStore{archive.objects, checkpoints[0].formatName(), 0}}
	receiver.olderScrubber.current = checkpoints[0]
	for attempt := 1; attempt < maxIOErrorCount; attempt++ {
		if err := receiver.scrubOlderObjects(t.Context()); err == nil || len(listKind(t, archive, kindGap)) > 0 {
			t.Fatalf("attempt %d has the error %v, expected EIO and no gap", attempt, err)
		}
	}
	testutil.RequireNoError(t, receiver.scrubOlderObjects(t.Context()))
	if gaps := listKind(t, archive, kindGap); len(gaps) != 2 {
		t.Errorf("the gaps are %v, expected one for each of two checkpoints", gaps)
	}
}

func TestUnreadableChunkOfTheNewestCheckpointIsDamage(t *testing.T) {
	cluster, archive := newOlderArchive(t)
	receiver, newest := cluster.newReceiver(archive, time.Second), getLast(listKind(t, archive, kindCheckpoint))
	receiver.archive = &Archive{objects: unreadableStore{archive.objects, newest.formatName(), newest.headerSize}}
	for attempt := 1; attempt <= maxIOErrorCount; attempt++ {
		isBroken, err := receiver.checkReplay(t.Context())
		if expected := attempt == maxIOErrorCount; isBroken != expected || (err == nil) != expected {
			t.Fatalf("attempt %d: isBroken = %v with the error %v, expected %v", attempt, isBroken, err, expected)
		}
	}
}

func TestLossOfTheOldestCheckpointIsAGap(t *testing.T) {
	for name, test := range map[string]struct {
		isDeletedByRetention bool
		retention            time.Duration
		expectedGapCount     int
	}{
		"lost":             {false, time.Hour, 1},
		"lost but expired": {false, time.Nanosecond, 0},
		"raised retention": {true, time.Hour, 0},
	} {
		cluster, archive := newOlderArchive(t)
		checkpoints := listKind(t, archive, kindCheckpoint)
		if test.isDeletedByRetention {
			testutil.RequireNoError(t, archive.applyRetention(t.Context(), checkpoints[1].time+1, time.Hour))
		} else {
			testutil.RequireNoError(t, archive.objects.Delete(t.Context(), []string{checkpoints[0].formatName()}))
		}
		for range 2 {
			receiver := cluster.newReceiver(archive, time.Second)
			receiver.Retention = test.retention
			testutil.RequireNoError(t, receiver.checkOldestCheckpoint(t.Context()))
			gaps, markers := listKind(t, archive, kindGap), listKind(t, archive, kindOldest)
			if len(gaps) != test.expectedGapCount || len(markers) != 1 ||
				markers[0].position != checkpoints[1].position {
				t.Fatalf("%s: the gaps are %v and the markers %v, expected %d and one for the second checkpoint", name,
					gaps, markers, test.expectedGapCount)
			}
		}
	}
}
