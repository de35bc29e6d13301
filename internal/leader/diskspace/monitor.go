package diskspace

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/store"
)

const (
	// PollInterval is how often to call Monitor.UpdateLevel, and on the leader Monitor.FetchMajorityLevel.
	PollInterval = 100 * time.Millisecond
	// callTimeout covers a handshake and a round trip between two voters.
	callTimeout = time.Second
	// writeErrorTTL is how long a write that found the disk full keeps the level at Low or worse.
	// The free space does not show a user's quota.
	writeErrorTTL = 10 * time.Second
)

// Store is the part of *store.Store that a Monitor uses.
type Store interface {
	MeasureSpace() (store.SpaceUsage, error)
	RequestSpace()
}

// Peer returns the result of Monitor.EncodeLevel on another voter.
type Peer func(context.Context) ([]byte, error)

// Monitor follows the Level of one voter's disk. It is safe for concurrent use.
type Monitor struct {
	store      Store
	level      atomic.Uint32
	diskFullAt atomic.Pointer[time.Time]
}

// NewMonitor returns a Monitor whose level is Ample.
func NewMonitor(s Store) *Monitor { return &Monitor{store: s} }

// UpdateLevel measures the disk, and has the store free what it can unless the level is Ample.
func (m *Monitor) UpdateLevel(context.Context) error {
	usage, err := m.store.MeasureSpace()
	if err != nil {
		return err
	}
	level := ComputeLevel(usage)
	if diskFullAt := m.diskFullAt.Load(); diskFullAt != nil && time.Since(*diskFullAt) < writeErrorTTL {
		level = max(level, Low)
	}
	if m.level.Store(uint32(level)); level > Ample {
		m.store.RequestSpace()
	}
	return nil
}

// ReportWriteError takes the result of a write to any of the voter's files.
func (m *Monitor) ReportWriteError(err error) {
	if store.IsDiskFull(err) {
		m.diskFullAt.Store(new(time.Now()))
	}
}

// GetLevel returns the result of the last UpdateLevel.
func (m *Monitor) GetLevel() Level { return Level(m.level.Load()) }

// EncodeLevel returns the response to a Peer call.
func (m *Monitor) EncodeLevel() []byte { return []byte{byte(m.GetLevel())} }

// FetchMajorityLevel returns the best Level that a majority of the voters has, or false unless a majority answers.
// peers is all other voters. A silent one acknowledges no write, so its space does not count. A response of another
// length is from a release that keeps no reserve, and counts as Ample.
func (m *Monitor) FetchMajorityLevel(ctx context.Context, peers []Peer) (level Level, isKnown bool) {
	type answer struct {
		response []byte
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := make(chan answer, len(peers))
	for _, fetchLevel := range peers {
		go func() {
			response, err := fetchLevel(ctx)
			answers <- answer{response, err}
		}()
	}
	levels, quorumSize := []Level{m.GetLevel()}, (len(peers)+1)/2+1
	for pendingCount := len(peers); ; pendingCount-- {
		if slices.Sort(levels); len(levels) >= quorumSize {
			level, isKnown = levels[quorumSize-1], true
		}
		bestPossibleLevel := Ample // It results if every pending answer is Ample.
		if index := quorumSize - 1 - pendingCount; isKnown && index >= 0 {
			bestPossibleLevel = levels[index]
		}
		if pendingCount == 0 || isKnown && level == bestPossibleLevel {
			return level, isKnown
		}
		if next := <-answers; next.err == nil && len(next.response) == 1 {
			levels = append(levels, Level(next.response[0]))
		} else if next.err == nil {
			levels = append(levels, Ample)
		}
	}
}
