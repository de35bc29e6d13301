package node

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// memoryQuery is the request on transport.ChannelCheckpoint that asks for a voter's memory limit. The response has
	// memoryResponseSize bytes. A release that does not know the query answers with a digest, which is longer.
	memoryQuery, memoryResponseSize = "memory", 8
	memoryPollInterval              = time.Second
)

// voterLimits follows the memory limits of the other members. Every voter polls them, so that a new leader knows them
// at once. A silent member keeps its last limit, because it has to apply the same log when it returns.
type voterLimits struct {
	// limits is by name, and belongs to the goroutine of pollMemoryLimits. It has 0 for an unknown one.
	limits   map[string]int64
	smallest atomic.Pointer[sequencer.VoterMemory]
}

func (v *voter) encodeMemoryLimit() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(v.memory.Load().Size()))
}

// pollMemoryLimits includes the learners, which apply the log as voters do.
func (v *voter) pollMemoryLimits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, memoryPollInterval)
	defer cancel()
	var group sync.WaitGroup
	responses := map[string]*[]byte{}
	for _, member := range v.consensus.Status().Members {
		if member.Name == v.name || responses[member.Name] != nil {
			continue
		}
		response, address := new([]byte), v.peerRegistry.GetConsensusAddress(member.Address)
		responses[member.Name] = response
		group.Go(func() { // The response stays nil after an error.
			*response, _ = v.endpoint.Call(ctx, address, transport.ChannelCheckpoint, []byte(memoryQuery))
		})
	}
	group.Wait()
	v.otherLimits.recordResponses(responses)
	return nil
}

// recordResponses takes the response of each other member, which is empty for a silent one.
func (l *voterLimits) recordResponses(responses map[string]*[]byte) {
	limits, smallest := map[string]int64{}, sequencer.VoterMemory{}
	for name, response := range responses {
		switch len(*response) {
		case 0:
			limits[name] = l.limits[name]
		case memoryResponseSize:
			limits[name] = int64(binary.BigEndian.Uint64(*response))
		}
		if limit := limits[name]; limit > 0 && (smallest.Limit == 0 || limit < smallest.Limit) {
			smallest = sequencer.VoterMemory{Name: name, Limit: limit}
		}
	}
	l.limits = limits
	l.smallest.Store(&smallest)
}

// getSmallest implements sequencer.MemorySource.GetSmallestVoter.
func (l *voterLimits) getSmallest() sequencer.VoterMemory {
	if smallest := l.smallest.Load(); smallest != nil {
		return *smallest
	}
	return sequencer.VoterMemory{}
}
