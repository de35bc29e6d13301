package lag

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

// Config configures a Runner.
type Config struct {
	Self     peer.Info
	Endpoint *transport.Endpoint
	// GetProgress returns the state of the local replica, with AppliedAt as a time.Time.
	GetProgress func() (progress Progress, appliedAt time.Time)
	// GetRoute must not block.
	GetRoute func() Route
	// ConsensusEndpoint and ListVoterAddresses, which returns the other voters' consensus addresses,
	// are set on a voter. They reach a leader whose Endpoint is unreachable.
	ConsensusEndpoint  *transport.Endpoint
	ListVoterAddresses func() []netip.AddrPort
	Logger             *slog.Logger
}

// Runner drives a Core. It is safe for concurrent use.
type Runner struct {
	config    Config
	startTime time.Time

	mutex sync.Mutex
	core  *Core
	// markApplied wakes Run.
	markApplied chan struct{}
}

// NewRunner returns a Runner that already receives reports.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config, startTime: time.Now(), core: NewCore(config.Self), markApplied: make(chan struct{}, 1)}
	config.Endpoint.HandleDatagrams(transport.ChannelLag, r.receiveDatagram)
	if config.ConsensusEndpoint != nil {
		config.ConsensusEndpoint.HandleDatagrams(transport.ChannelLag, r.receiveDatagram)
	}
	return r
}

// Run reports the local replica's lag until ctx ends. A voter only receives.
func (r *Runner) Run(ctx context.Context) error {
	if r.config.Self.Role == peer.Voter {
		return nil
	}
	for timer := time.NewTimer(SampleInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-r.markApplied:
			r.updateCore(func(time.Duration, Route) {})
		case <-timer.C:
			timer.Reset(syncutil.GetTickDelay(SampleInterval))
			progress, appliedAt := r.config.GetProgress()
			progress.AppliedAt = max(appliedAt.Sub(r.startTime), 0)
			r.updateCore(func(now time.Duration, _ Route) { r.core.AddSample(now, progress) })
		}
	}
}

// AddBlock takes each block that the local node has applied, in order. It sends nothing itself.
func (r *Runner) AddBlock(applied *block.Block) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.core.AddBlock(applied.Elapsed, len(applied.Bytes())) {
		syncutil.Notify(r.markApplied)
	}
}

// SetPrefetch is Core.SetPrefetch.
func (r *Runner) SetPrefetch(position block.PrefetchPosition, isOpen bool) {
	r.updateCore(func(time.Duration, Route) { r.core.SetPrefetch(position, isOpen) })
}

// SetPeers is Core.SetPeers.
func (r *Runner) SetPeers(peers []peer.Info, isInMaintenance map[string]bool) {
	r.updateCore(func(time.Duration, Route) { r.core.SetPeers(peers, isInMaintenance) })
}

// ListReports is Core.ListReports.
func (r *Runner) ListReports() []Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.ListReports(time.Since(r.startTime))
}

// IsBelowGuaranteedRate is Core.IsBelowGuaranteedRate.
func (r *Runner) IsBelowGuaranteedRate() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.IsBelowGuaranteedRate()
}

func (r *Runner) receiveDatagram(from transport.Identity, payload []byte) {
	r.updateCore(func(now time.Duration, route Route) {
		if err := r.core.HandleDatagram(now, route, from.Name, from.Address, payload); err != nil {
			r.config.Logger.Debug("ignored a lag report", "peer", from.Name, "error", err)
		}
	})
}

// updateCore calls update under the mutex, and sends the datagrams that are then due.
func (r *Runner) updateCore(update func(now time.Duration, route Route)) {
	route := r.config.GetRoute()
	r.mutex.Lock()
	now := time.Since(r.startTime)
	update(now, route)
	datagrams := r.core.TakeDatagrams(now, route)
	r.mutex.Unlock()
	for _, datagram := range datagrams {
		if datagram.To.IsValid() {
			r.config.Endpoint.SendDatagrams(datagram.To, transport.ChannelLag, datagram.Payload)
		} else if r.config.ConsensusEndpoint != nil {
			for _, voter := range r.config.ListVoterAddresses() {
				r.config.ConsensusEndpoint.SendDatagrams(voter, transport.ChannelLag, datagram.Payload)
			}
		}
	}
}
