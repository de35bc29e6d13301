package node

import (
	"context"
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// memoryQuery is the request on transport.ChannelCheckpoint that asks for a voter's memory limit. The response has
	// memoryResponseSize bytes. A release that does not know the query answers with a digest, which is longer.
	memoryQuery, memoryResponseSize = "memory", 8
	memoryPollInterval              = time.Second
	// voterLimitsFileName is the file in the data directory that holds the last limit of each other member.
	voterLimitsFileName = "voter-memory.json"
)

// voterLimits follows the memory limits of the other members. Every voter polls them, so that a new leader knows them
// at once. A silent member keeps its last limit, because it has to apply the same log when it returns.
// A file keeps that across a restart or a reload of this voter.
type voterLimits struct {
	// limits has the known ones by name, and storedLimits those of the file at path. After loadLimits, both belong to
	// the goroutine of pollMemoryLimits.
	limits, storedLimits map[string]int64
	path                 string
	smallest             atomic.Pointer[sequencer.VoterMemory]
}

// loadLimits ignores a file at path that it cannot read, since the next poll replaces it.
func (l *voterLimits) loadLimits(path string) {
	if l.path = path; fsutil.ReadJSON(path, &l.storedLimits) != nil {
		l.storedLimits = nil
	}
	l.setLimits(l.storedLimits)
}

// storeLimits writes the file if the limits have changed.
func (l *voterLimits) storeLimits() error {
	if maps.Equal(l.limits, l.storedLimits) {
		return nil
	}
	err := fsutil.WriteJSON(l.path, l.limits, 0o600)
	if err == nil {
		l.storedLimits = l.limits
	}
	return err
}

func (v *voter) encodeMemoryLimit() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(v.memory.Load().Size()))
}

// pollMemoryLimits includes the learners, which apply the log as voters do.
func (v *voter) pollMemoryLimits(ctx context.Context) error {
	members := v.consensus.Status().Members
	if len(members) == 0 { // They are not known yet, so none has been removed.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, memoryPollInterval)
	defer cancel()
	var group sync.WaitGroup
	responses := map[string]*[]byte{}
	for _, member := range members {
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
	return v.otherLimits.storeLimits()
}

// recordResponses takes the response of each other member, which is empty for a silent one.
func (l *voterLimits) recordResponses(responses map[string]*[]byte) {
	limits := map[string]int64{}
	for name, response := range responses {
		switch len(*response) {
		case 0:
			limits[name] = l.limits[name]
		case memoryResponseSize:
			limits[name] = int64(binary.BigEndian.Uint64(*response))
		}
	}
	maps.DeleteFunc(limits, func(_ string, limit int64) bool { return limit == 0 })
	l.setLimits(limits)
}

func (l *voterLimits) setLimits(limits map[string]int64) {
	var smallest sequencer.VoterMemory
	for name, limit := range limits {
		if limit > 0 && (smallest.Limit == 0 || limit < smallest.Limit) {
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
