package attestation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

type fakeStore struct{ newest, certified *store.Manifest }

func (fakeStore) Head() block.Position { return block.Position{History: 1, Sequence: 100} }

func (s fakeStore) NewestCheckpoint() (*store.Manifest, bool) { return s.newest, s.newest != nil }

func (s fakeStore) CertifiedCheckpoint() (store.Checkpoint, bool) {
	return store.Checkpoint{Manifest: s.certified}, s.certified != nil
}

var (
	older        = &store.Manifest{Position: block.Position{History: 1, Sequence: 10}}
	correct      = &store.Manifest{Position: block.Position{History: 1, Sequence: 20}}
	diverged     = &store.Manifest{Position: correct.Position, Stamp: block.NewStamp(1, 1)}
	otherHistory = &store.Manifest{Position: block.Position{History: 2, Sequence: 20}}
)

// listPeers returns a Peer for each manifest. The Peer for nil never answers.
func listPeers(manifests ...*store.Manifest) (peers []Peer) {
	for _, manifest := range manifests {
		peers = append(peers, func(ctx context.Context) ([]byte, error) {
			if manifest == nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return New(Config{Store: fakeStore{newest: manifest}}).EncodeDigest(), nil
		})
	}
	return peers
}

// runAttester gives each leadership event five seconds, and returns the accepted proposals.
func runAttester(
	t *testing.T, config Config, refusalCount int, events ...bool,
) (proposals []block.CheckpointAttestation) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config.Propose = func(certificate block.CheckpointAttestation) bool {
			refusalCount--
			if refusalCount < 0 {
				proposals = append(proposals, certificate)
			}
			return refusalCount < 0
		}
		attester := New(config)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			for _, isLeading := range events {
				attester.SetLeadership(isLeading)
				time.Sleep(5 * time.Second)
			}
		}()
		if err := attester.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	return proposals
}

func requireCertificates(t *testing.T, actual []block.CheckpointAttestation, manifests ...*store.Manifest) {
	t.Helper()
	var expected []block.CheckpointAttestation
	for _, manifest := range manifests {
		expected = append(expected, block.CheckpointAttestation{
			Sequence: manifest.Position.Sequence, ManifestHash: manifest.Hash(),
		})
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("certificates = %v, expected %v", actual, expected)
	}
}

func TestCertificateNeedsMajority(t *testing.T) {
	type manifests = []*store.Manifest
	for name, test := range map[string]struct {
		local           fakeStore
		peers, expected manifests
	}{
		"single voter":           {fakeStore{correct, nil}, nil, manifests{correct}},
		"three of five":          {fakeStore{correct, nil}, manifests{correct, nil, correct, nil}, manifests{correct}},
		"two of five":            {fakeStore{correct, nil}, manifests{correct, nil, nil, nil}, nil},
		"two of four":            {fakeStore{correct, nil}, manifests{correct, diverged, diverged}, nil},
		"leader alone":           {fakeStore{correct, nil}, manifests{nil, nil}, nil},
		"leader has diverged":    {fakeStore{diverged, nil}, manifests{correct, correct}, manifests{correct}},
		"majority lags":          {fakeStore{correct, nil}, manifests{older, older}, manifests{older}},
		"majority is certified":  {fakeStore{correct, older}, manifests{older, older}, nil},
		"majority has restored":  {fakeStore{correct, nil}, manifests{otherHistory, otherHistory}, nil},
		"newest one is attested": {fakeStore{correct, correct}, manifests{correct, correct}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var splitSequence uint64
			config := Config{
				Store: test.local, ListPeers: func() []Peer { return listPeers(test.peers...) },
				OnSplit: func(sequence uint64) { splitSequence = sequence },
			}
			requireCertificates(t, runAttester(t, config, 0, true), test.expected...)
			if isSplit := splitSequence == correct.Position.Sequence; isSplit != (name == "two of four") {
				t.Errorf("OnSplit received sequence %d", splitSequence)
			}
		})
	}
}

func TestProposalIsRepeatedOnlyIfItMayBeLost(t *testing.T) {
	var pollCount atomic.Int64
	config := Config{Store: fakeStore{newest: correct}, ListPeers: func() []Peer {
		pollCount.Add(1)
		return listPeers(correct, correct)
	}}
	requireCertificates(t, runAttester(t, config, 0, false))
	requireCertificates(t, runAttester(t, config, 0, true, false, true), correct, correct)
	if pollCount.Load() != 2 {
		t.Errorf("the peers were polled %d times, expected once for each of 2 leaderships", pollCount.Load())
	}
	requireCertificates(t, runAttester(t, config, 3, true), correct)
}
