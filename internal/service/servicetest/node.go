// Package servicetest runs a service.Service over a real store and sequencer,
// without Raft or a network, for the tests of protocol adapters and clients.
//
// A test calls Start, and connects its adapter to the returned Node. AdminToken has every
// right, and the fields of Node inject faults such as lost readiness.
package servicetest

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport/auth"
)

const (
	// AdminToken is the secret of the token "admin".
	AdminToken = "epilog_test_admin"
	// Name is the name of the node, which is the only voter.
	Name = "voter-1"
	// UnknownStaleness is an argument of SetStaleness.
	UnknownStaleness time.Duration = -1
)

// Options configures Start.
type Options struct {
	// Directory holds the store. It defaults to a new temporary directory.
	Directory string
	// Retention is also the checkpoint interval. It defaults to an hour.
	Retention    time.Duration
	MaxStaleness time.Duration
	Fleet        service.Fleet
	// AnonymousRead allows every key if it is nil.
	AnonymousRead []string
	// LogTimeOffset is how far the cluster's wall time is ahead of the local clock.
	LogTimeOffset time.Duration
	// HasClockIndexes starts at the index that `epilog member found` would, instead of 1.
	HasClockIndexes bool
}

// Node is a cluster of one voter. It implements service.Node and service.Leader.
type Node struct {
	*sequencer.Runner
	Service *service.Service
	Store   *store.Store
	// Admin is the caller of AdminToken.
	Admin *service.Caller
	// IsNotReady makes CheckReady fail.
	IsNotReady atomic.Bool

	t         testing.TB
	directory string
	staleness atomic.Int64
}

// Start returns a Node that is ready and leads. It stops at the end of the test.
func Start(t testing.TB, options Options) *Node {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Retention == 0 {
		options.Retention = time.Hour
	}
	if options.AnonymousRead == nil {
		options.AnonymousRead = []string{""}
	}
	logger := slog.New(slog.DiscardHandler)
	opened, err := store.Open(store.Options{
		Directory: options.Directory, Retention: options.Retention, Voter: true, Logger: logger,
		ValueMemoryLimit: 1, // Every value is in a file, which TruncateFiles can damage.
	})
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{Store: opened, t: t, directory: options.Directory, Runner: sequencer.NewRunner(sequencer.Config{
		FetchClockBounds: func(ctx context.Context) (logtime.Bounds, bool) {
			bounds, isKnown := logtime.FetchBounds(ctx, nil)
			bounds.Lower += int64(options.LogTimeOffset)
			bounds.Upper += int64(options.LogTimeOffset)
			return bounds, isKnown
		},
		Settings: sequencer.Settings{
			Signer: blocktest.Key{}, CheckpointInterval: options.Retention, MaxLogBytesPerSecond: 1 << 30,
			MaxKeysPerSecond: 1 << 30,
			Genesis: system.Genesis{
				Tokens: []system.Token{{Name: "admin", SecretHash: system.HashSecret(AdminToken), Admin: true}},

				HasShortIndexes: !options.HasClockIndexes,
			},
		},
		Store: opened, Logger: logger,
		Propose: func(_ uint64, proposal *block.Block) error { return opened.Apply(proposal) },
		GetVoterSet: func() system.VoterSet {
			return system.VoterSet{Leader: Name, Voters: []system.Site{{Name: Name, Address: "voter-1.invalid:7000"}}}
		},
	})}
	n.Service = service.New(service.Config{
		Store: opened, Node: n, Leader: n, Fleet: options.Fleet, Source: n.newSource(),
		MaxStaleness: options.MaxStaleness, AnonymousRead: options.AnonymousRead,
	})

	var group sync.WaitGroup
	ctx := t.Context()
	for _, run := range []func(context.Context) error{opened.Run, n.Run, n.certifyCheckpoints} {
		group.Go(func() { _ = run(ctx) }) // A failure shows in the test's own requests.
	}
	t.Cleanup(func() {
		group.Wait()
		opened.Close()
	})
	n.SetLeadership(1, true)
	n.WaitUntil("the voter set is committed", func() bool {
		view := opened.Acquire()
		defer view.Release()
		_, found := view.GetItem(kv.System, system.VoterSets.Key(""))
		return found
	})
	if n.Admin, err = n.Service.Authenticate(t.Context(), AdminToken); err != nil {
		t.Fatal(err)
	}
	return n
}

// WaitUntil polls condition, and fails the test if it stays false for a minute.
func (n *Node) WaitUntil(description string, condition func() bool) {
	n.t.Helper()
	testutil.WaitUntil(n.t, description, condition)
}

// CommitOps commits one transaction as the administrator and returns its index.
func (n *Node) CommitOps(ops ...kv.Op) uint64 {
	n.t.Helper()
	// The default timeout is too short for a busy machine with the race detector.
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	result, err := n.Service.Write(ctx, n.Admin, &txn.Request{Ops: ops})
	if err != nil {
		n.t.Fatal(err)
	}
	return result.Index
}

// CreateToken returns the secret of a new token.
func (n *Node) CreateToken(token apitypes.Token) string {
	n.t.Helper()
	created, err := n.Service.CreateToken(n.t.Context(), n.Admin, apitypes.TokenRequest{Token: token})
	if err != nil {
		n.t.Fatal(err)
	}
	return created.Secret
}

// SetStaleness sets what Staleness returns. It is 0 at first.
func (n *Node) SetStaleness(staleness time.Duration) { n.staleness.Store(int64(staleness)) }

// Staleness implements service.Node.
func (n *Node) Staleness() (time.Duration, bool) {
	staleness := time.Duration(n.staleness.Load())
	return staleness, staleness != UnknownStaleness
}

// EstimateStaleness implements service.Node. It has no estimate.
func (*Node) EstimateStaleness() (time.Duration, bool) { return 0, false }

// CheckReady implements service.Node.
func (n *Node) CheckReady() error {
	if n.IsNotReady.Load() {
		return errcode.New(errcode.NotReady, "catching up")
	}
	return nil
}

// Status implements service.Node.
func (n *Node) Status() apitypes.Status {
	index := n.Store.Head().Index
	return apitypes.Status{
		Name: Name, Role: "voter", Ready: n.CheckReady() == nil, IsLeader: true, Term: 1,
		AppliedIndex: index, KnownCommitIndex: index, StalenessMs: apitypes.ToMilliseconds(n.Staleness()),
	}
}

// ReadPosition implements service.Leader.
func (n *Node) ReadPosition(context.Context) (block.Position, error) { return n.Store.Head(), nil }

// QueryLeases implements service.Leader. A single voter needs no confirmation. It retries as Write does.
func (n *Node) QueryLeases(ctx context.Context, queries []txn.LeaseQuery) ([]txn.LeaseAnswer, error) {
	for {
		answers, err := n.Runner.QueryLeases(ctx, queries, func(context.Context) error { return nil })
		if !errors.Is(err, sequencer.ErrNotLeader) || !n.IsLeading() || ctx.Err() != nil {
			return answers, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// ChangeMembers implements service.Leader. It changes nothing.
func (n *Node) ChangeMembers(context.Context, peer.MemberChange) ([]peer.Member, error) {
	return []peer.Member{{Name: Name, IsLeader: true}}, nil
}

// certifyCheckpoints lets the store trim its log, which a voter keeps from the
// newest certified checkpoint on.
func (n *Node) certifyCheckpoints(ctx context.Context) error {
	var certified *store.Manifest
	for {
		changed := n.Store.Changed()
		if newest, _ := n.Store.NewestCheckpoint(); newest != certified {
			certified = newest
			n.AddCertificate(block.CheckpointAttestation{
				Sequence: newest.Position.Sequence, ManifestHash: newest.Hash(),
			})
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// newSource names an authority that has endorsed no key, since blocktest.Key signs the blocks.
func (n *Node) newSource() *follower.Source {
	authority, err := auth.NewAuthority()
	if err != nil {
		n.t.Fatal(err)
	}
	credentials, err := authority.Issue(Name, peer.Voter)
	if err != nil {
		n.t.Fatal(err)
	}
	return follower.NewSource(follower.SourceConfig{
		Name: Name, Store: n.Store, CheckReady: n.CheckReady, Staleness: n.Staleness,
		GetAuthorities: credentials.GetAuthorities,
	})
}

// MeasureLag implements service.Node.
func (n *Node) MeasureLag() (time.Duration, bool) { return n.Staleness() }

// Write implements service.Leader. Unlike a real voter, this one writes its store in the sequencer's loop, so a busy
// disk can make that loop count as stalled. Write then retries, as the router of a real node does.
func (n *Node) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	for {
		result, err := n.Runner.Write(ctx, request)
		if !errors.Is(err, sequencer.ErrNotLeader) || !n.IsLeading() || ctx.Err() != nil {
			return result, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}
