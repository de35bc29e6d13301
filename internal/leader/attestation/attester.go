package attestation

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// checkInterval bounds how long a checkpoint that a majority has written cannot be served.
	checkInterval = 250 * time.Millisecond
	// callTimeout covers a handshake and a round trip between two voters.
	callTimeout = time.Second
)

// Store is the part of *store.Store that an Attester reads.
type Store interface {
	Head() block.Position
	NewestCheckpoint() (*store.Manifest, bool)
	CertifiedCheckpoint() (store.Checkpoint, bool)
}

// Peer returns the result of EncodeDigest on another voter.
type Peer func(context.Context) ([]byte, error)

// Config configures an Attester.
type Config struct {
	Store Store
	// ListPeers returns all other voting members.
	ListPeers func() []Peer
	// Propose adds a certificate to the log, or returns false if this voter cannot yet.
	Propose func(block.CheckpointAttestation) bool
	// OnSplit is called when a majority has written the checkpoint at sequence, but without agreeing
	// on its manifest. Later checkpoints extend those manifests, so only a full one can be certified.
	OnSplit func(sequence uint64)
}

// Attester certifies checkpoints while its voter leads.
type Attester struct {
	config            Config
	isLeading         atomic.Bool
	leadershipChanged chan struct{}
}

// digest identifies a voter's newest checkpoint. It is zero for none.
type digest struct {
	position     block.Position
	manifestHash block.Hash
}

// New returns an Attester of a voter that does not lead.
func New(config Config) *Attester {
	return &Attester{config: config, leadershipChanged: make(chan struct{}, 1)}
}

// SetLeadership reports that this voter began or stopped to lead. It never blocks.
func (a *Attester) SetLeadership(isLeading bool) {
	a.isLeading.Store(isLeading)
	syncutil.Notify(a.leadershipChanged)
}

// EncodeDigest returns this voter's newest checkpoint as the response to a Peer call.
func (a *Attester) EncodeDigest() []byte {
	local := a.getLocalDigest()
	return append(block.AppendPosition(nil, local.position), local.manifestHash[:]...)
}

// Run certifies checkpoints until ctx ends.
func (a *Attester) Run(ctx context.Context) error {
	// proposed may be lost with the leadership, so each change forgets it.
	var proposed block.Position
	var ticks <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.leadershipChanged:
			proposed, ticks = block.Position{}, nil
			if a.isLeading.Load() {
				ticks = time.Tick(checkInterval)
			}
		case <-ticks:
			proposed = a.certifyCheckpointAfter(ctx, proposed)
		}
	}
}

// certifyCheckpointAfter returns the newest position that has a certificate, logged or proposed.
func (a *Attester) certifyCheckpointAfter(ctx context.Context, certified block.Position) block.Position {
	logged, found := a.config.Store.CertifiedCheckpoint()
	if found && logged.Manifest.Position.Compare(certified) > 0 {
		certified = logged.Manifest.Position
	}
	newest, found := a.config.Store.NewestCheckpoint()
	if !found || newest.Position.Compare(certified) <= 0 {
		return certified
	}
	agreed := a.findMajorityDigest(ctx)
	if agreed.position.History != a.config.Store.Head().History || agreed.position.Compare(certified) <= 0 {
		return certified
	}
	if !a.config.Propose(block.CheckpointAttestation{
		Sequence: agreed.position.Sequence, ManifestHash: agreed.manifestHash,
	}) {
		return certified
	}
	return agreed.position
}

func (a *Attester) getLocalDigest() digest {
	manifest, found := a.config.Store.NewestCheckpoint()
	if !found {
		return digest{}
	}
	return digest{position: manifest.Position, manifestHash: manifest.Hash()}
}

// findMajorityDigest returns the zero digest if no majority agrees.
func (a *Attester) findMajorityDigest(ctx context.Context) digest {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers := a.config.ListPeers()
	voterCount := len(peers) + 1
	digests := make(chan digest, voterCount)
	digests <- a.getLocalDigest()
	for _, peer := range peers {
		go func() { digests <- fetchDigest(ctx, peer) }()
	}
	counts, positionCounts := map[digest]int{}, map[block.Position]int{}
	for range voterCount {
		reported := <-digests
		counts[reported]++
		positionCounts[reported.position]++
		if counts[reported] > voterCount/2 {
			return reported
		}
	}
	for position, count := range positionCounts {
		if 2*count > voterCount {
			a.config.OnSplit(position.Sequence)
		}
	}
	return digest{}
}

// fetchDigest returns the zero digest if peer does not answer.
func fetchDigest(ctx context.Context, peer Peer) digest {
	response, err := peer(ctx)
	reader := wire.NewReader(response)
	reported := digest{position: block.ReadPosition(reader), manifestHash: block.ReadHash(reader)}
	if err != nil || reader.Finish() != nil {
		return digest{}
	}
	return reported
}
