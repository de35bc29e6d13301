package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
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

// takeShares returns each region's share of the writes since the last call.
func (o *originCounter) takeShares(findRegion func(name string) string) map[string]float64 {
	shares, total := map[string]float64{}, 0.0
	for name, count := range o.counts.Range {
		o.counts.Delete(name)
		writeCount := float64(count.(*atomic.Uint64).Load())
		shares[findRegion(name.(string))] += writeCount
		total += writeCount
	}
	for region := range shares {
		shares[region] /= max(total, 1)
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
	if shares := v.origins.takeShares(v.peerRegistry.FindRegion); len(shares) > 0 {
		v.consensus.ReportWriteShares(shares)
	}
	return nil
}
