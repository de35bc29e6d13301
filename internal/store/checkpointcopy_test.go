package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/delta"
)

// storeSource is a CheckpointSource that reads another store.
type storeSource struct {
	store *Store
	// changeResponse, if set, may damage what OpenCopy returns. A nil manifest refuses the request.
	changeResponse func(manifest, chunks *[]byte)
	requestCount   atomic.Int64
}

func (*storeSource) CanCopy() bool { return true }

func (c *storeSource) OpenCopy(_ context.Context, request CopyRequest) ([]byte, io.ReadCloser, error) {
	c.requestCount.Add(1)
	request.MaxSize = math.MaxInt64 // The small chunks of tests are mostly tables.
	manifest, added, err := c.store.PlanCopy(request)
	if err != nil {
		return nil, nil, err
	}
	encoded, chunks := manifest.Encode(), []byte(nil)
	for _, info := range added {
		data, readErr := os.ReadFile(getChunkPath(c.store.disk.getChunkDirectory(firstGeneration), info.Hash))
		chunks, err = append(chunks, data...), errors.Join(err, readErr)
	}
	if c.changeResponse != nil {
		c.changeResponse(&encoded, &chunks)
	}
	if encoded == nil {
		err = errors.New("refused by the test")
	}
	return encoded, io.NopCloser(bytes.NewReader(chunks)), err
}

// setSource makes s copy its next checkpoints, however small.
func setSource(s *Store, source CheckpointSource) *Store {
	s.SetCheckpointSource(source)
	s.copying.minSize, s.copying.remainingCount = 0, copyCycleLength-1
	return s
}

func openUpstreamStore(t *testing.T) *Store {
	return openStore(t, Options{Directory: t.TempDir(), Voter: true, Retention: math.MaxInt64 / 4})
}

func requireSameCheckpoint(t *testing.T, s *Store, m *model, expected Checkpoint) {
	t.Helper()
	requireEqual(t, "manifest hash", s.Acquire().GetManifestHash(), expected.Manifest.Hash())
	requireNoError(t, errors.Join(s.CheckIntegrity(), s.CheckCheckpoints(), s.VerifyChunks(t.Context())))
	requireEqual(t, "chunk files", len(listFiles(t, s.disk.getChunkDirectory(firstGeneration), "*")),
		len(*s.generation.Load().liveChunks.Load()))
	checkHead(t, s, m)
}

func TestCopiedCheckpointsAlternateWithComputedOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		m, source := newModel(seed), &storeSource{store: openUpstreamStore(t)}
		s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
		for round := range 2 * copyCycleLength {
			expected := addCertifiedCheckpoint(t, source.store, m, 1+m.random.IntN(4))
			applyLog(t, s, m)
			if round == copyCycleLength {
				requireEqual(t, "copies in a cycle", s.Stats().CheckpointsCopied, copyCycleLength-1)
				s = setSource(reopenStore(t, s), source)
			}
			requireNoError(t, s.writePendingCheckpoints(t.Context()))
			requireSameCheckpoint(t, s, m, expected)
		}
		requireEqual(t, "copies after a restart", s.Stats().CheckpointsCopied, copyCycleLength-1)
		checkHead(t, reopenStore(t, s), m)
	}
}

func TestFailedCopyIsReplacedByAComputedCheckpoint(t *testing.T) {
	t.Parallel()
	for name, changeResponse := range map[string]func(manifest, chunks *[]byte){
		"wrong manifest": func(manifest, _ *[]byte) { (*manifest)[len(*manifest)-1] ^= 1 },
		"wrong chunk":    func(_, chunks *[]byte) { (*chunks)[len(*chunks)-1] ^= 1 },
		"short response": func(_, chunks *[]byte) { *chunks = (*chunks)[:len(*chunks)-1] },
		"refusal":        func(manifest, _ *[]byte) { *manifest = nil },
	} {
		t.Run(name, func(t *testing.T) {
			m, source := newModel(1), &storeSource{store: openUpstreamStore(t), changeResponse: changeResponse}
			s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
			for range copyCycleLength + 2 {
				expected := addCertifiedCheckpoint(t, source.store, m, 4)
				applyLog(t, s, m)
				requireNoError(t, s.writePendingCheckpoints(t.Context()))
				requireSameCheckpoint(t, s, m, expected)
			}
			expectedCount := int64(2) // A failed transfer suspends copying for a cycle.
			if name == "refusal" {
				expectedCount = copyCycleLength + 2
			}
			requireEqual(t, "requests", source.requestCount.Load(), expectedCount)
			requireEqual(t, "copies", s.Stats().CheckpointsCopied, 0)
		})
	}
}

func TestCopyOfAnotherCheckpointIsRefused(t *testing.T) {
	t.Parallel()
	m, source := newModel(2), &storeSource{store: openUpstreamStore(t)}
	s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
	addCertifiedCheckpoint(t, source.store, m, 4)
	later := addCertifiedCheckpoint(t, source.store, m, 4).Manifest
	applyLog(t, s, m)
	request := CopyRequest{
		Sequence: later.Position.Sequence, ManifestHash: later.Hash(), BaseHash: s.Acquire().GetManifestHash(),
	}
	requireEqual(t, "the copy fails", s.copyCheckpoint(t.Context(), request) != nil, true)
	requireEqual(t, "base sequence", getCheckpointSequence(s), 0)
	_, _, err := source.store.PlanCopy(request)
	requireEqual(t, "chunks over max_size are refused", err != nil && !errors.Is(err, ErrCopyNotReady), true)
}

func TestWaitForACopyEndsWhenTheCheckpointIsNeeded(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*Store){
		"hurry":     func(s *Store) { s.HurryCheckpoints() },
		"full disk": func(s *Store) { s.needsSpace.Store(true) },
		"memory":    func(s *Store) { s.SetMemoryLimit(1 << 10) },
		"timeout": func(s *Store) {
			s.lockGeneration().marks[0].appliedAt = time.Now().Add(-maxCopyDelay)
			s.applyMutex.Unlock()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, source := newModel(3), &storeSource{store: openUpstreamStore(t)}
			s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
			expected := addCertifiedCheckpoint(t, openUpstreamStore(t), m, 4)
			applyLog(t, source.store, m) // It never writes the checkpoint.
			applyLog(t, s, m)
			ctx, cancel := context.WithTimeout(t.Context(), maxCopyDelay/2)
			defer cancel()
			result := make(chan error)
			go func() { result <- s.writePendingCheckpoints(ctx) }()
			waitUntil(t, "the store asks again", func() bool { return source.requestCount.Load() >= 2 })
			endWait(s)
			requireNoError(t, <-result)
			requireSameCheckpoint(t, s, m, expected)
		})
	}
}

// stalledSource accepts a request, and then sends nothing.
type stalledSource struct{ storeSource }

func (c *stalledSource) OpenCopy(ctx context.Context, request CopyRequest) ([]byte, io.ReadCloser, error) {
	manifest, _, err := c.storeSource.OpenCopy(ctx, request)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	return manifest, reader, err
}

func TestStalledCopyEndsWhenTheCheckpointIsNeeded(t *testing.T) {
	t.Parallel()
	m, source := newModel(4), &stalledSource{storeSource{store: openUpstreamStore(t)}}
	s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
	expected := addCertifiedCheckpoint(t, source.store, m, 4)
	applyLog(t, s, m)
	source.changeResponse = func(_, _ *[]byte) { s.HurryCheckpoints() }
	ctx, cancel := context.WithTimeout(t.Context(), CopyTimeout-time.Second)
	defer cancel()
	requireNoError(t, s.writePendingCheckpoints(ctx))
	requireSameCheckpoint(t, s, m, expected)
	requireEqual(t, "copying is suspended", s.copying.remainingCount < 0, false)
}

// delayedReader returns one byte after each of delays, and then the rest at once.
type delayedReader struct {
	io.ReadCloser
	delays []time.Duration
}

func (r *delayedReader) Read(buffer []byte) (int, error) {
	if len(r.delays) > 0 {
		time.Sleep(r.delays[0])
		r.delays, buffer = r.delays[1:], buffer[:1]
	}
	return r.ReadCloser.Read(buffer)
}

type slowSource struct {
	storeSource
	delays []time.Duration
}

func (c *slowSource) OpenCopy(ctx context.Context, request CopyRequest) ([]byte, io.ReadCloser, error) {
	manifest, chunks, err := c.storeSource.OpenCopy(ctx, request)
	return manifest, &delayedReader{chunks, c.delays}, err
}

func TestCopyEndsOnANarrowLinkButNotAfterOneStall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delays       []time.Duration
		expectedCopy bool
	}{
		"narrow link": {delays: slices.Repeat([]time.Duration{copyRateWindow / 10}, 12)},
		"one stall":   {delays: []time.Duration{copyRateWindow}, expectedCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, source := newModel(6), &slowSource{storeSource{store: openUpstreamStore(t)}, c.delays}
			s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
			addCertifiedCheckpoint(t, source.store, m, 4)
			applyLog(t, s, m)
			requireEqual(t, "isCopied", s.copyPendingCheckpoint(t.Context()), c.expectedCopy)
			requireEqual(t, "copying is suspended", s.copying.remainingCount < 0, !c.expectedCopy)
		})
	}
}

func TestCopyContinuesOnANodeThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	guard := &copyRateGuard{input: bytes.NewReader(make([]byte, 12))}
	for range 12 {
		_, err := guard.Read(make([]byte, 1))
		requireNoError(t, err)
		time.Sleep(copyRateWindow / 10)
	}
}

func TestCopiedCheckpointSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	m, source := newModel(5), &storeSource{store: openUpstreamStore(t)}
	disk, random := powerloss.NewDisk(t), rand.New(rand.NewPCG(1, 2))
	options := Options{Directory: filepath.Join(disk.Root, "store")}
	s := setSource(openStore(t, options), source)
	checkImages := func(minSequence uint64, snapshots ...*powerloss.Snapshot) {
		for _, snapshot := range snapshots {
			for image := range snapshot.ScanImages(t, random, 1) {
				options.Directory = filepath.Join(image, "store")
				checkRecovery(t, options, m, minSequence, minSequence)
			}
		}
	}
	for range 2 {
		previousSequence := getCheckpointSequence(s)
		expected := addCertifiedCheckpoint(t, source.store, m, 6)
		applyLog(t, s, m)
		checkImages(previousSequence,
			disk.RecordSyncs(func() { requireNoError(t, s.writePendingCheckpoints(t.Context())) })...)
		checkImages(expected.Manifest.Position.Sequence, disk.TakeSnapshot())
	}
	requireEqual(t, "copies", s.Stats().CheckpointsCopied, 2)
}

// A copy would replace a wrong state silently.
func TestWrongStateIsReportedWithinACycleOfCopies(t *testing.T) {
	t.Parallel()
	load, source := newWorkload(100, 100), &storeSource{store: openUpstreamStore(t)}
	s := setSource(openStore(t, Options{Directory: t.TempDir()}), source)
	for round := range copyCycleLength {
		requireNoError(t, s.CheckIntegrity())
		next := load.sealPuts(10, load.drawUniform, true)
		requireNoError(t, errors.Join(source.store.Apply(next), s.Apply(next)))
		g := s.lockGeneration()
		g.layers[0].Add(&kv.Op{Kind: kv.DeleteRange}, next.Position().Index, delta.StoredValue{})
		g.publishView()
		s.applyMutex.Unlock()
		requireNoError(t, s.Apply(certifyCheckpoint(t, source.store, load.chain).Certificate))
		requireNoError(t, s.writePendingCheckpoints(t.Context()))
		requireEqual(t, "copies", s.Stats().CheckpointsCopied, uint64(min(round+1, copyCycleLength-1)))
	}
	requireEqual(t, "the mismatch is reported", errors.Is(s.CheckIntegrity(), errCertificateMismatch), true)
}

func TestCheckpointPausesWhileTheNodeIsBehind(t *testing.T) {
	t.Parallel()
	var isDiskShort atomic.Bool
	for name, endPause := range map[string]func(s *Store, isBehind *atomic.Bool){
		"current": func(_ *Store, isBehind *atomic.Bool) { isBehind.Store(false) },
		"memory":  func(s *Store, _ *atomic.Bool) { s.SetMemoryLimit(1 << 10) },
		"disk":    func(*Store, *atomic.Bool) { isDiskShort.Store(true) },
		"follower": func(s *Store, _ *atomic.Bool) {
			_, _, _ = s.PlanCopy(CopyRequest{Sequence: s.Head().Sequence}) // It is not ready.
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isBehind atomic.Bool
			var checkCount atomic.Int64
			isBehind.Store(true)
			options := Options{Directory: t.TempDir(), layout: checkpoint.DefaultLayout, IsBehind: func() bool {
				checkCount.Add(1)
				return isBehind.Load()
			}}
			options.freeSpace = func() int64 {
				if name == "disk" && isDiskShort.Load() {
					return minPausedFreeSize - 1
				}
				return minPausedFreeSize
			}
			s, load := openStore(t, options), newWorkload(100_000, 100)
			requireNoError(t, s.Apply(load.sealPuts(15_000, load.drawUniform, true)))
			ctx, cancel := context.WithTimeout(t.Context(), maxPauseDuration/2)
			defer cancel()
			result := make(chan error)
			go func() { result <- s.writePendingCheckpoints(ctx) }()
			waitUntil(t, "the checkpoint has started", func() bool { return checkCount.Load() >= 1 })
			cpuTime := s.GetCheckpointCPUTime()
			waitUntil(t, "the pause lasts", func() bool { return checkCount.Load() >= 4 })
			requireEqual(t, "CPU time during the pause", s.GetCheckpointCPUTime(), cpuTime)
			endPause(s, &isBehind)
			requireNoError(t, <-result)
			requireEqual(t, "IsCheckpointPending", s.Stats().IsCheckpointPending, false)
		})
	}
}
