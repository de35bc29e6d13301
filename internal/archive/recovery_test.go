package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// recoveredCluster has one key, and goes through restores and vouches.
type recoveredCluster struct {
	*modelCluster
	value string
	// recorded has the state after each block, of all histories.
	recorded []recordedState
}

type recordedState struct {
	position block.Position
	time     int64
	value    string
	// isInherited is set for the first block after a vouch, which did not exist at its time.
	isInherited bool
}

// newRecoveredCluster starts at an index from the clock, as a founded cluster does.
func newRecoveredCluster(t *testing.T, seed, firstIndex uint64) *recoveredCluster {
	c := &recoveredCluster{modelCluster: newModelCluster(t, seed)}
	c.chain.Head.Index = firstIndex
	c.recordBlock = func(sealed *block.Block) {
		c.recorded = append(c.recorded, recordedState{position: sealed.Position(), time: sealed.Time, value: c.value})
	}
	c.commitPuts(1)
	return c
}

const foundingIndex = 1000 * system.IndexesPerHistory

func (c *recoveredCluster) commitPuts(count int) {
	for range count {
		c.value = fmt.Sprint(c.random.Uint64())
		c.commitBody(&block.Body{
			Transactions: []block.Transaction{{Modifies: true, Ops: []kv.Op{blocktest.Put("key", c.value)}}},
		})
	}
}

// startHistory continues from an earlier state after an outage of a minute. A vouch certifies that state at its
// old time, and a restore at the current one.
func (c *recoveredCluster) startHistory(source recordedState, isVouch bool) {
	history, directory := c.chain.Head.Index/system.IndexesPerHistory+1000, c.t.TempDir()
	start := block.Position{History: history, Sequence: 1, Index: history * system.IndexesPerHistory}
	item := kv.Item{
		Key: []byte("key"), Value: []byte(source.value), CreateIndex: source.position.Index,
		ModIndex: source.position.Index, Version: 1,
	}
	stamp := block.NewStamp(source.time, source.time)
	testutil.RequireNoError(c.t, store.CreateFromRecords(directory, start, stamp, nil,
		func(yield func(kv.Space, *chunk.Record) bool) { yield(kv.User, new(chunk.NewRecord(&item))) }))
	c.store, c.blocks, c.chain.Head, c.value = openStore(c.t, directory), nil, start, source.value
	now := c.chain.Time + int64(time.Minute)
	if c.chain.Time = now; isVouch {
		c.chain.Time = source.time - int64(modelBlockInterval)
	}
	manifest, _ := c.store.NewestCheckpoint()
	c.commitBody(&block.Body{Certificate: &block.CheckpointAttestation{Sequence: 1, ManifestHash: manifest.Hash()}})
	c.recorded[len(c.recorded)-1].isInherited, c.chain.Time = isVouch, max(now, c.chain.Time)
	c.commitBody(&block.Body{})
}

// requireState expects the state expected at target, or with nil a refusal.
func (c *recoveredCluster) requireState(archive *Archive, target Target, expected *recordedState) {
	c.t.Helper()
	var index uint64
	var value string
	err := archive.Replay(c.t.Context(), target, c.t.TempDir(), func(header backup.Header, view *store.View) error {
		item, _ := view.GetItem(kv.User, []byte("key"))
		index, value = header.Index, string(item.Value)
		return nil
	})
	if expected == nil && !errors.Is(err, ErrNotArchived) ||
		expected != nil && (err != nil || index != expected.position.Index || value != expected.value) {
		c.t.Fatalf("%v has index %d, value %q and error %v, expected %+v", target, index, value, err, expected)
	}
}

// faultyStore fails a third of its uploads, half of them after it has stored the object.
type faultyStore struct {
	objectstore.Store
	random *rand.Rand
}

func (s faultyStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	fault := s.random.IntN(6)
	if fault != 0 {
		if err := s.Store.Put(ctx, name, content, size); err != nil || fault != 1 {
			return err
		}
	}
	return errors.New("the location has failed")
}

// catchUp runs a restarted archiver until the archive has the whole log, and the checkpoint that is due.
func (c *recoveredCluster) catchUp(archive *Archive, source Source, checkpointInterval time.Duration) {
	receiver := c.newReceiver(archive, time.Second)
	receiver.Source, receiver.CheckpointInterval = source, checkpointInterval
	_ = receiver.storeCheckpointIfDue(c.t.Context()) // This task may be the first to reach a node.
	for attempt := 0; *receiver.end.Load() != c.chain.Head; attempt++ {
		if err := receiver.followOnce(c.t.Context()); attempt == 1000 {
			c.t.Fatalf("the archive ends at %v: %v", receiver.end.Load(), err)
		}
	}
	for range 20 {
		if receiver.storeCheckpointIfDue(c.t.Context()) == nil {
			break
		}
	}
}

func TestRestoresVouchesAndOutagesMatchTheRecord(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, archive := newRecoveredCluster(t, seed, foundingIndex), openDirectory(t)
			faulty := &Archive{objects: faultyStore{archive.objects, c.random}}
			c.commitCheckpoint()
			c.recorded = c.recorded[len(c.recorded)-1:]
			archivedEnds := map[uint64]block.Position{}
			for round := range 5 {
				if round > 0 {
					c.commitPuts(c.random.IntN(2) * 10) // The archiver is down, and these are lost.
					c.startHistory(c.recorded[c.random.IntN(len(c.recorded))], (round+int(seed))%2 == 0)
				}
				for range 1 + c.random.IntN(2) {
					c.commitPuts(1 + c.random.IntN(15))
					c.commitCheckpoint()
					c.commitPuts(1 + c.random.IntN(15))
					c.catchUp(faulty, c, []time.Duration{time.Nanosecond, time.Hour}[c.random.IntN(2)])
				}
				archivedEnds[c.chain.Head.History] = c.chain.Head
			}
			receiver := c.newReceiver(archive, time.Second)
			older, err := archive.listOlderObjects(t.Context(), receiver.head)
			testutil.RequireNoError(t, err)
			receiver.olderScrubber.current = older[rand.New(rand.NewPCG(seed, 1)).IntN(len(older))]
			testutil.RequireNoError(t, receiver.scrubOlderObjects(t.Context()))
			testutil.RequireNoError(t, receiver.checkOldestCheckpoint(t.Context()))
			if gaps := listKind(t, archive, kindGap); len(gaps) > 0 {
				t.Errorf("the archive records the gaps %v, although the nodes had every block", gaps)
			}
			states := slices.DeleteFunc(slices.Clone(c.recorded), func(s recordedState) bool { return s.isInherited })
			for range 15 {
				state := &states[c.random.IntN(len(states))]
				end := archivedEnds[state.position.History]
				atIndex, atTime := state, state
				if state.position.Index > end.Index {
					atIndex = nil
				}
				if state.position.Compare(end) >= 0 { // No archived block proves how long it lasted.
					atTime = nil
				}
				c.requireState(archive, Target{Index: state.position.Index}, atIndex)
				c.requireState(archive, Target{Time: time.Unix(0, state.time+1+c.random.Int64N(2e8))}, atTime)
			}
			c.requireState(archive, Target{}, &states[len(states)-1])
			c.requireState(archive, Target{Index: foundingIndex - 1}, nil)
		})
	}
}

func TestInheritedTimeOfAVouchHidesNothing(t *testing.T) {
	c, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
	c.commitCheckpoint()
	c.commitPuts(20)
	c.catchUp(archive, c, time.Hour)
	lost := c.recorded[15]
	c.startHistory(c.recorded[5], true)
	c.catchUp(archive, c, time.Hour)
	testutil.RequireNoError(t, archive.applyRetention(t.Context(), lost.time, 0))
	c.requireState(archive, Target{Time: time.Unix(0, lost.time+1)}, &lost)
	c.requireState(archive, Target{Time: time.Unix(0, c.chain.Time-int64(time.Second))}, nil)
	history, _ := findChanges(t, archive, Query{Key: []byte("key"), Since: time.Unix(0, lost.time)})
	if len(history.Gaps) != 1 || !history.Gaps[0].IsRestore || history.Gaps[0].To.Time.UnixNano() != c.chain.Time {
		t.Errorf("the gaps are %+v, expected the vouch, up to the time %d", history.Gaps, c.chain.Time)
	}
}

func TestTimeThatTheClockHasPassedTwiceIsRefused(t *testing.T) {
	for _, segmentInterval := range []time.Duration{time.Millisecond, time.Second, 1000 * time.Hour} {
		c, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
		receiver := c.newReceiver(archive, segmentInterval)
		c.archiveCheckpoint(receiver)
		c.commitPuts(3)
		before := c.recorded[len(c.recorded)-2]
		for _, step := range []int64{int64(time.Hour), -int64(time.Hour)} {
			c.chain.Time, c.chain.ElapsedOffset = c.chain.Time+step, c.chain.ElapsedOffset-step
			c.commitPuts(12)
		}
		c.archiveLog(receiver)
		stepped := c.recorded[len(c.recorded)-12:]
		after := stepped[10]
		for _, state := range []recordedState{stepped[0], after} {
			header, _, err := replayItems(t, archive, Target{Time: time.Unix(0, state.time+1)})
			if !errors.Is(err, errAmbiguousTime) {
				t.Errorf("with segments of %v, the state has index %d and error %v, expected errAmbiguousTime",
					segmentInterval, header.Index, err)
			}
		}
		c.requireState(archive, Target{Time: time.Unix(0, before.time+1)}, &before)
		c.requireState(archive, Target{Index: after.position.Index}, &after)
	}
}

func TestTimeThatWasPassedBeforeTheLastCheckpointIsRefused(t *testing.T) {
	for _, segmentInterval := range []time.Duration{time.Millisecond, time.Second, 1000 * time.Hour} {
		c, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
		receiver := c.newReceiver(archive, segmentInterval)
		c.archiveCheckpoint(receiver)
		stepClock := func(step int64) {
			c.chain.Time, c.chain.ElapsedOffset = c.chain.Time+step, c.chain.ElapsedOffset-step
			c.commitPuts(3)
		}
		stepClock(int64(time.Hour))
		bad := c.recorded[len(c.recorded)-2]
		stepClock(-int64(30 * time.Minute))
		receiver.CheckpointInterval = time.Second
		c.archiveCheckpoint(receiver)
		stepClock(int64(time.Hour))
		later := c.recorded[len(c.recorded)-2]
		c.archiveLog(receiver)
		if header, _, err := replayItems(t, archive, Target{Time: time.Unix(0, bad.time)}); !errors.Is(err,
			errAmbiguousTime) {
			t.Errorf("with segments of %v, the state has index %d and error %v, expected errAmbiguousTime",
				segmentInterval, header.Index, err)
		}
		c.requireState(archive, Target{Time: time.Unix(0, later.time+1)}, &later)
	}
}

func TestNewHistoryComesFromTheEndpointThatHasItsStart(t *testing.T) {
	for _, hasVoter := range []bool{true, false} {
		c, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
		c.commitCheckpoint()
		c.catchUp(archive, c, time.Hour)
		c.startHistory(c.recorded[0], false)
		c.commitPuts(3)
		early := c.recorded[len(c.recorded)-2]
		c.commitCheckpoint()
		// Both sites offer only their newest checkpoint, and the first lacks the log before it.
		trimmed, site := *c.modelCluster, *c.modelCluster
		trimmed.name, trimmed.isEarlierRelease, trimmed.firstSequence = "site-1", true, c.chain.Head.Sequence
		site.name, site.isEarlierRelease = "site-2", true
		endpoints, expected := endpointList{&trimmed, &site}, (*recordedState)(nil)
		if hasVoter {
			endpoints, expected = append(endpoints, c.modelCluster), &early
		}
		c.catchUp(archive, endpoints, time.Hour)
		c.requireState(archive, Target{Index: early.position.Index}, expected)
		_, changes := findChanges(t, archive, Query{Key: []byte("key")})
		if gaps := listKind(t, archive, kindGap); len(changes) != 4 || (len(gaps) == 0) != hasVoter {
			t.Errorf("with hasVoter=%v, the archive has %d changes and the gaps %v", hasVoter, len(changes), gaps)
		}
	}
}

func TestClusterThatIsFoundedAgainIsRefused(t *testing.T) {
	old, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
	old.commitPuts(10)
	old.commitCheckpoint()
	old.catchUp(archive, old, time.Hour)
	founded := newRecoveredCluster(t, 2, 2*foundingIndex)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := founded.newReceiver(archive, time.Second).Run(ctx); err == nil {
		t.Error("the archiver accepts a cluster whose log starts again")
	}

	// Once its log is longer than the archive's, it is another chain, and follows a gap.
	founded.chain.Time = old.chain.Time + int64(time.Hour)
	founded.commitPuts(20)
	founded.commitCheckpoint()
	founded.catchUp(archive, founded, time.Hour)
	founded.requireState(archive, Target{Time: time.Unix(0, old.chain.Time+int64(time.Minute))}, nil)
	founded.requireState(archive, Target{Index: old.chain.Head.Index}, &old.recorded[len(old.recorded)-1])
	founded.requireState(archive, Target{}, &founded.recorded[len(founded.recorded)-1])
	if len(listKind(t, archive, kindGap)) == 0 {
		t.Error("the archive records no gap between the two clusters")
	}
}
