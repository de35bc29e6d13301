package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// maxRequestDelay leaves a request that has waited this long the time to reach the leader before its ID expires.
	maxRequestDelay     = block.RequestRetention - 2*time.Minute
	pauseSampleInterval = 2 * time.Second
)

var errResumed = errcode.New(errcode.NoQuorum,
	"the node has just resumed from a pause of over %s, in which the request's ID may have expired", maxRequestDelay)

// pauseDetector recognizes the first seconds after a long pause of the process or its host. A request that has waited
// in a socket since before the pause may have been retried at another node, so long ago that its ID is forgotten.
type pauseDetector struct {
	getStaleness func() (bound time.Duration, isKnown bool)

	mutex sync.Mutex
	// samples holds the last results of getStaleness, newest first.
	samples [3]time.Duration
}

// recordSample runs every pauseSampleInterval.
func (d *pauseDetector) recordSample(context.Context) error {
	staleness, _ := d.getStaleness()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copy(d.samples[1:], d.samples[:])
	d.samples[0] = staleness
	return nil
}

// checkRequestDelay is service.Config.CheckRequestDelay. The staleness of a node that is merely behind grows gradually.
func (d *pauseDetector) checkRequestDelay() error {
	staleness, _ := d.getStaleness()
	if staleness <= maxRequestDelay {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if staleness-slices.Min(d.samples[:]) > maxRequestDelay {
		return errResumed
	}
	return nil
}
