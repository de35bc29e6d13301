package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
)

// A load balancer is one endpoint, so each round has one offer. Node i offers the sequence offers[i].
func TestOfferIsAcceptedBehindALoadBalancer(t *testing.T) {
	for name, test := range map[string]struct {
		offers           []uint64
		expectedSequence uint64
	}{
		"equal offers":           {[]uint64{5, 5, 5}, 5},
		"older second offer":     {[]uint64{5, 4, 6}, 4},
		"oldest first offer":     {[]uint64{3, 4, 5, 6, 7}, 3},
		"no node selected twice": {[]uint64{1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2}, 2},
	} {
		var selector offerSelector
		var offer block.Position
		requestCount := 0
		err := selector.runRounds(func() error {
			node := requestCount % len(test.offers)
			offer, requestCount = block.Position{History: 1, Sequence: test.offers[node]}, requestCount+1
			return selector.checkOffer(fmt.Sprint("node-", node), offer)
		})
		if err != nil || offer.Sequence != test.expectedSequence {
			t.Errorf("%s: the last offer is %d with error %v, expected %d", name, offer.Sequence, err,
				test.expectedSequence)
		}
	}
}

// checkpointRefusingStore fails each upload of a checkpoint, and records its name.
type checkpointRefusingStore struct {
	objectstore.Store
	refusedNames []string
}

func (s *checkpointRefusingStore) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	if !strings.HasPrefix(name, string(kindCheckpoint)) {
		return s.Store.Put(ctx, name, content, size)
	}
	s.refusedNames = append(s.refusedNames, name)
	return errors.New("the object is too large")
}

func TestFailingUploadStopsRequestingTheOldestCheckpoint(t *testing.T) {
	c, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
	c.commitCheckpoint()
	c.catchUp(archive, c, time.Hour)
	c.startHistory(c.recorded[0], false)
	c.commitPuts(3)
	c.commitCheckpoint()
	refusing := &checkpointRefusingStore{Store: archive.objects}
	receiver := c.newReceiver(&Archive{objects: refusing}, time.Second)
	c.archiveLog(receiver)
	for attempt := range 4 {
		if attempt == 2 {
			receiver.checkpointFailureTime = receiver.checkpointFailureTime.Add(-oldestCheckpointTimeout)
		}
		_ = receiver.storeCheckpointIfDue(t.Context())
	}
	if names := refusing.refusedNames; len(names) != 4 || names[2] != names[0] || names[3] == names[0] {
		t.Fatalf("the uploads are %q, expected 3 of the oldest checkpoint and then the newest", names)
	}
	receiver.archive = archive
	testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
	if len(listKind(t, archive, kindGap)) != 1 {
		t.Error("the archive records no gap for the states before the newest checkpoint")
	}
}

func TestFailuresBeforeARestoreDoNotSkipItsFirstCheckpoint(t *testing.T) {
	c, archive := newRecoveredCluster(t, 1, foundingIndex), openDirectory(t)
	c.commitCheckpoint()
	receiver := c.newReceiver(&Archive{objects: &checkpointRefusingStore{Store: archive.objects}}, time.Second)
	c.archiveLog(receiver)
	_ = receiver.storeCheckpointIfDue(t.Context())
	receiver.checkpointFailureTime = receiver.checkpointFailureTime.Add(-oldestCheckpointTimeout)
	if _ = receiver.storeCheckpointIfDue(t.Context()); !receiver.skipsOldest {
		t.Fatal("the archiver still requests the oldest checkpoint")
	}
	c.catchUp(archive, c, time.Hour) // A second archiver stores it.
	c.startHistory(c.recorded[0], false)
	c.commitPuts(3)
	c.commitCheckpoint()
	receiver.archive = archive
	c.archiveLog(receiver)
	testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
	if gaps := listKind(t, archive, kindGap); len(gaps) > 0 {
		t.Errorf("the gaps are %v, expected none", gaps)
	}
}

// racingStore omits each of omittedNames from one listing, as a directory may if the file is created meanwhile.
type racingStore struct {
	objectstore.Store
	omittedNames []string
}

func (s *racingStore) List(ctx context.Context, directory, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		hasOmitted := false
		for name, err := range s.Store.List(ctx, directory, after) {
			if !hasOmitted && len(s.omittedNames) > 0 && name == s.omittedNames[0] {
				s.omittedNames, hasOmitted = s.omittedNames[1:], true
			} else if !yield(name, err) {
				return
			}
		}
	}
}

func TestSegmentThatOneListingOmitsIsNoGap(t *testing.T) {
	cluster, archive := newModelCluster(t, 6), openDirectory(t)
	receiver := cluster.newReceiver(archive, time.Second)
	receiver.CheckpointInterval = time.Hour
	cluster.archiveCheckpoint(receiver)
	cluster.commitRandomBlocks(40)
	cluster.archiveLog(receiver)
	segments := listKind(t, archive, kindSegment)
	racing := &racingStore{archive.objects, []string{segments[4].formatName(), segments[6].formatName()}}
	receiver.archive, receiver.replayCheckTime = &Archive{objects: racing}, time.Time{}
	testutil.RequireNoError(t, receiver.storeCheckpointIfDue(t.Context()))
	if gaps := listKind(t, archive, kindGap); len(gaps) > 0 || len(racing.omittedNames) > 0 {
		t.Errorf("the gaps are %v and the unlisted segments %q, expected none", gaps, racing.omittedNames)
	}
}
