package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
)

// originInterval is the period over which a leader counts where its writes come from.
const originInterval = 5 * time.Second

// originCounter counts writes by the name of the node that took them from a client. It is
// safe for concurrent use.
type originCounter struct {
	// counts maps a name to its *atomic.Uint64.
	counts sync.Map
}

func (o *originCounter) addWrite(name string) {
	count, found := o.counts.Load(name)
	if !found {
		count, _ = o.counts.LoadOrStore(name, new(atomic.Uint64))
	}
	count.(*atomic.Uint64).Add(1)
}

// takeShares returns the shares of the writes since the last call.
func (o *originCounter) takeShares(findRegion func(name string) string) consensus.WriteShares {
	shares, total := consensus.WriteShares{ByNode: map[string]float64{}, ByRegion: map[string]float64{}}, 0.0
	for name, count := range o.counts.Range {
		o.counts.Delete(name)
		writeCount := float64(count.(*atomic.Uint64).Load())
		shares.ByNode[name.(string)] = writeCount
		total += writeCount
	}
	for name := range shares.ByNode {
		shares.ByNode[name] /= max(total, 1)
		shares.ByRegion[findRegion(name)] += shares.ByNode[name]
	}
	return shares
}

// CountWrite implements forward.LocalLeader.
func (v *voter) CountWrite(origin string) {
	if origin == "" {
		origin = v.name
	}
	v.origins.addWrite(origin)
}

// reportWriteShares keeps the last shares through a period without writes, so that
// infrequent writers also attract the leadership.
func (v *voter) reportWriteShares(context.Context) error {
	if shares := v.origins.takeShares(v.peerRegistry.FindRegion); len(shares.ByNode) > 0 {
		v.consensus.ReportWriteShares(shares)
	}
	return nil
}
