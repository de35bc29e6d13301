package lag

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

// Config configures a Runner.
type Config struct {
	Self     peer.Info
	Endpoint *transport.Endpoint
	// GetProgress returns the state of the local replica, apart from AppliedAt.
	GetProgress func() Progress
	// StoreChanged returns a channel that is closed when the next block has been applied.
	StoreChanged func() <-chan struct{}
	Logger       *slog.Logger
}

// Runner drives a Core. It is safe for concurrent use.
type Runner struct {
	config    Config
	startTime time.Time

	mutex sync.Mutex
	core  *Core
}

// NewRunner returns a Runner that already receives reports.
func NewRunner(config Config) *Runner {
	r := &Runner{config: config, startTime: time.Now(), core: NewCore(config.Self)}
	config.Endpoint.HandleDatagrams(transport.ChannelLag, r.receiveReport)
	return r
}

// Run reports the local replica's lag until ctx ends. A voter only receives.
func (r *Runner) Run(ctx context.Context) error {
	if r.config.Self.Role == peer.Voter {
		return nil
	}
	var appliedAt time.Duration
	for ticks, applied := time.Tick(SampleInterval), r.config.StoreChanged(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-applied:
			applied, appliedAt = r.config.StoreChanged(), time.Since(r.startTime)
		case <-ticks:
			// A block that was applied just now makes the sample too good, never too bad.
			progress := r.config.GetProgress()
			progress.AppliedAt = appliedAt
			r.updateCore(func(now time.Duration) { r.core.AddSample(now, progress) })
		}
	}
}

// SetPeers is Core.SetPeers.
func (r *Runner) SetPeers(peers []peer.Info, isInMaintenance map[string]bool) {
	r.updateCore(func(time.Duration) { r.core.SetPeers(peers, isInMaintenance) })
}

// ListReports is Core.ListReports.
func (r *Runner) ListReports() []Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.ListReports(time.Since(r.startTime))
}

func (r *Runner) receiveReport(from transport.Identity, payload []byte) {
	r.updateCore(func(now time.Duration) {
		if err := r.core.ReceiveReport(now, from.Name, payload); err != nil {
			r.config.Logger.Debug("ignored a lag report", "peer", from.Name, "error", err)
		}
	})
}

// updateCore calls update under the mutex, and sends the report that is then due.
func (r *Runner) updateCore(update func(now time.Duration)) {
	r.mutex.Lock()
	now := time.Since(r.startTime)
	update(now)
	payload, recipients := r.core.TakeReport(now)
	r.mutex.Unlock()
	for _, recipient := range recipients {
		r.config.Endpoint.SendDatagrams(recipient, transport.ChannelLag, payload)
	}
}
