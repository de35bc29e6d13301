package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

// The commit of a branch ends the Raft logs of the old history, which may hold the only other copies of its last
// writes. So a majority stores the branch first: the leader sends its checkpoint, and each voter fetches the chunks.

// These are the first byte of a request on transport.ChannelBranch.
const (
	// branchCopyRequest precedes the checkpoint. The response follows once the branch is durable.
	branchCopyRequest byte = iota
	// branchChunkRequest precedes the hash of a chunk.
	branchChunkRequest
)

const branchCopyRetryInterval = time.Second

// branchReplication is the state of one call of replicateBranch.
type branchReplication struct {
	cancel context.CancelCauseFunc
	mutex  sync.Mutex
	// failures holds the last error of each voter that lacks the branch.
	failures map[string]error
}

// replicateBranch returns once the prepared branch is durable on request.QuorumSize voters, including this one.
func (v *voter) replicateBranch(ctx context.Context, request *consensus.BranchRequest) error {
	checkpoint, err := v.store.ReadBranchCheckpoint()
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	replication := &branchReplication{cancel: cancel, failures: map[string]error{}}
	v.branchReplication.Store(replication)
	defer v.branchReplication.Store(nil)
	payload, copied := append([]byte{branchCopyRequest}, checkpoint...), make(chan struct{}, len(request.Voters))
	for _, member := range request.Voters {
		if member.Name == v.name {
			continue
		}
		group.Go(func() {
			for {
				address := v.peerRegistry.GetConsensusAddress(member.Address)
				_, err := v.endpoint.CallNode(ctx, member.Name, address, transport.ChannelBranch, payload, false)
				if replication.recordResult(member.Name, err); err == nil {
					copied <- struct{}{}
				}
				if err == nil || !syncutil.Sleep(ctx, branchCopyRetryInterval) {
					return
				}
			}
		})
	}
	for range request.QuorumSize - 1 {
		if !syncutil.Wait(ctx, copied) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (r *branchReplication) recordResult(name string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failures[name] = err; err == nil {
		delete(r.failures, name)
	}
}

// listAlarms returns none if r is nil.
func (r *branchReplication) listAlarms() (alarms []string) {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(r.failures)) {
		alarms = append(alarms, fmt.Sprintf("the vouch waits until a majority of the voters has its state, and the "+
			"last copy to %s has failed: %v", name, r.failures[name]))
	}
	return alarms
}

// serveBranchCopies suspends catch-up during a copy. The branch replaces the state that catch-up would fetch, and
// shares most chunks with it, so both together would take the link for twice as long.
func (v *voter) serveBranchCopies(suspendCatchup func() (resume func())) {
	v.endpoint.HandleCalls(transport.ChannelBranch,
		func(ctx context.Context, from transport.Identity, request []byte) ([]byte, error) {
			switch {
			case from.Role != peer.Voter:
				return nil, fmt.Errorf("%s is not a voter", from.Name)
			case len(request) > 0 && request[0] == branchCopyRequest:
				defer suspendCatchup()()
				return nil, v.store.CopyBranch(ctx, request[1:], branchSource{v, from})
			case len(request) == 1+len(block.Hash{}) && request[0] == branchChunkRequest:
				return v.readBranchChunk(block.Hash(request[1:]))
			default:
				return nil, fmt.Errorf("invalid branch request of %d bytes", len(request))
			}
		})
}

// readBranchChunk ends replicateBranch if a chunk is unreadable, so that another voter can lead.
func (v *voter) readBranchChunk(hash block.Hash) ([]byte, error) {
	replication := v.branchReplication.Load()
	if replication == nil {
		return nil, errors.New("no branch is being replicated")
	}
	data, err := v.store.ReadBranchChunk(hash)
	if err != nil {
		replication.cancel(err)
	}
	return data, err
}

// branchSource implements store.BranchSource.
type branchSource struct {
	voter  *voter
	leader transport.Identity
}

func (s branchSource) CheckTerm(term uint64) error {
	status := s.voter.consensus.Status()
	if !status.IsVouched || status.Term != term || status.Leader.Name != s.leader.Name {
		return fmt.Errorf("%s does not follow %s in term %d of a vouch", s.voter.name, s.leader.Name, term)
	}
	return nil
}

// FetchChunk uses only spare bandwidth, so that it delays no Raft message.
func (s branchSource) FetchChunk(ctx context.Context, hash block.Hash) ([]byte, error) {
	request := append([]byte{branchChunkRequest}, hash[:]...)
	return s.voter.endpoint.CallBulk(ctx, s.leader.Address, transport.ChannelBranch, request)
}
