package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/api/http1"
	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/node"
)

// This file orders the steps of a handover; see docs/design/handover.md. Clients wait from suspendFrontends
// until the next program serves, so all that can be done earlier, or can fail, comes before it.

const (
	// suspendTimeout bounds how long one request, or a client that does not read, makes all others wait.
	suspendTimeout          = 3 * time.Second
	longRequestPollInterval = 20 * time.Millisecond
)

// errHandingOver ends watches and other streams. Their clients resume on NotReady.
var errHandingOver = errcode.New(errcode.NotReady, "the node is handing over to a new program; repeat the request")

// HandoverConfig lets Run hand over to another program.
type HandoverConfig struct {
	// Requests starts a handover.
	Requests <-chan os.Signal
	// Command starts the next program.
	Command handover.Command
	// Settings returns as Inherited.Settings if that program fails to start.
	Settings json.RawMessage
	// Inherited is nil unless a previous program has handed over.
	Inherited *handover.State
	// Activated holds the sockets that systemd has passed.
	Activated []handover.Listener
}

// handoverNode is what a handover needs of a voter, a replica or a follower.
type handoverNode interface {
	CheckHandover() error
	ShortenReplay(ctx context.Context) (hasWaited bool)
	WaitForStaging(ctx context.Context) (hasWaited bool)
	NeedsFirstIndexSupport() bool
	KeepLocks() ([]handover.Descriptor, error)
	LeaveLeadership(ctx context.Context)
	BuildInheritance() node.Inheritance
	AbandonHandover(ctx context.Context)
	ReportHandoverFailure(cause error)
}

// Check returns the errors of config that show without a port or the data directory, which a running node holds.
func Check(config Config) error {
	tlsConfig, err := loadTLSConfig(config.TLSCertFile, config.TLSKeyFile, config.Node.Logger)
	err = errors.Join(err, config.checkEtcdMode())
	for _, row := range config.listProtocols() {
		if row.address != "" && err == nil {
			if _, err = row.resolveAddress(tlsConfig); err != nil {
				err = fmt.Errorf("%s listener: %w", row.name, err)
			}
		}
	}
	if err != nil {
		return err
	} else if config.Follower != nil {
		return node.CheckFollower(config.Node.DataDirectory, *config.Follower)
	}
	return node.CheckIdentity(config.Node)
}

// decodeInheritance completes c.Node after a handover.
func (c *Config) decodeInheritance() error {
	inherited := c.Handover.Inherited
	if inherited == nil {
		return nil
	}
	c.Node.Inheritance = &node.Inheritance{Locks: inherited.Locks, IsReverted: inherited.IsReverted()}
	return json.Unmarshal(inherited.Payload, c.Node.Inheritance)
}

// commitInheritance is the point from which this program no longer returns to the previous one.
func (p *process) commitInheritance() {
	for _, activated := range p.config.Handover.Activated {
		activated.Descriptor.Close()
	}
	inherited := p.config.Handover.Inherited
	if inherited == nil {
		return
	}
	inherited.Commit()
	for _, opened := range p.listeners {
		opened.setOwnsPath(true)
	}
	connectionCount := 0
	for i := range inherited.Listeners {
		connections := inherited.Listeners[i].TakeConnections()
		// A connection belongs to its socket and protocol, which gave it its rights. With TLS now on, it must end.
		index := slices.IndexFunc(p.listeners, func(opened *listener) bool {
			return opened.inherited == &inherited.Listeners[i] && opened.name == opened.inherited.Name
		})
		if index >= 0 && p.listeners[index].tlsConfig == nil {
			p.listeners[index].addConnections(connections)
			connectionCount += len(connections)
			continue
		}
		for _, connection := range connections {
			connection.Close()
		}
	}
	stats := inherited.Stats
	stats.LastPause = bootclock.ReadUnslewedBootTime() - inherited.SuspendedAt
	if inherited.IsReverted() {
		handover.RestoreProcessName()
		p.recordHandoverFailure(stats, errors.New(inherited.Failure))
		return
	}
	stats.SuccessCount++
	p.handoverStats.Store(&stats)
	p.logger.Info("took over from the previous program", "connections", connectionCount, "pause", stats.LastPause)
}

func (p *process) recordHandoverFailure(stats handover.Stats, cause error) {
	stats.FailureCount++
	p.handoverStats.Store(&stats)
	p.node.ReportHandoverFailure(cause)
}

// waitForHandover returns a State once a handover is ready to suspend the frontends, or nil when ctx ends.
func (p *process) waitForHandover(ctx context.Context) *handover.State {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.config.Handover.Requests:
		}
		state, err := p.prepareHandover(ctx)
		if err == nil {
			return state
		} else if ctx.Err() == nil {
			p.recordHandoverFailure(*p.handoverStats.Load(), err)
		}
	}
}

// prepareHandover does the steps during which the node serves as usual. After an error it just goes on.
func (p *process) prepareHandover(ctx context.Context) (*handover.State, error) {
	command := p.config.Handover.Command
	p.logger.Info("preparing a handover", "path", command.Path)
	p.abandonedBefore = time.Time{}
	if err := p.checkHandover(ctx); err != nil {
		return nil, err
	}
	hasWaited := p.waitForOpenRequests(ctx)
	hasWaited = p.node.ShortenReplay(ctx) || hasWaited
	if p.node.WaitForStaging(ctx) || hasWaited {
		p.waitForOpenRequests(ctx)
		// The binary or the configuration may have changed meanwhile.
		if err := p.checkHandover(ctx); err != nil {
			return nil, err
		}
	}
	state := &handover.State{Command: command, Settings: p.config.Handover.Settings}
	var err error
	for _, opened := range p.listeners {
		if err == nil {
			err = opened.addToHandover(state)
		}
	}
	if err == nil {
		state.Locks, err = p.node.KeepLocks()
	}
	if err != nil {
		for _, passed := range state.Listeners {
			passed.Descriptor.Close()
		}
		return nil, fmt.Errorf("duplicate a descriptor: %w", err)
	}
	return state, nil
}

// checkHandover returns an error unless both the next program and this one could start on the node's files.
func (p *process) checkHandover(ctx context.Context) error {
	command := p.config.Handover.Command
	supportsFirstIndex, err := command.CheckProgram(ctx)
	if err == nil && !supportsFirstIndex && p.node.NeedsFirstIndexSupport() {
		err = fmt.Errorf("%s is of a release that cannot replay this cluster's first block; reload once the node "+
			"has a checkpoint", command.Path)
	}
	return errors.Join(p.node.CheckHandover(), err)
}

// waitForOpenRequests gives a backup or an import as long to finish as a graceful stop does. It waits for every request
// that is open now, since its duration is not known yet, and for a later one that has turned out to be long. It skips
// the requests that an earlier call has already given up on.
func (p *process) waitForOpenRequests(ctx context.Context) (hasWaited bool) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	startTime := time.Now()
	hasOpenRequest := func(served frontend) bool {
		server, isHTTP := served.(httpFrontend)
		minAge := min(time.Since(startTime), http1.LongRequestDuration)
		return isHTTP && server.HasRequest(minAge, time.Since(p.abandonedBefore))
	}
	for slices.ContainsFunc(p.frontends, hasOpenRequest) {
		if hasWaited = true; !syncutil.Sleep(ctx, longRequestPollInterval) {
			p.abandonedBefore = startTime
			break
		}
	}
	return hasWaited
}

// executeHandover returns only if stopContext has ended, or no program could be executed. The node has then stopped.
func (p *process) executeHandover(stopContext context.Context, state *handover.State) error {
	// A voter does not campaign from here on, so a wait for clients would leave voters that reload together without
	// a leader.
	p.node.LeaveLeadership(stopContext)
	suspendedAt := time.Now()
	state.Stats, state.SuspendedAt = *p.handoverStats.Load(), bootclock.ReadUnslewedBootTime()
	p.suspendFrontends(state)
	suspendDuration := time.Since(suspendedAt)
	if err := p.node.service.SaveRegistry(stopContext); err != nil {
		p.logger.Warn("cannot save the registry before the handover", "error", err)
	}
	if err := p.stopNode(); err != nil {
		// The next program compares the state that it recovers with the position, so it decides what was lost.
		p.logger.Error("the node has stopped with an error", "error", err)
	}
	state.Payload, _ = json.Marshal(p.node.BuildInheritance()) // It holds plain fields only.
	// A signal that this program has queued would be lost. From here on, one ends the process at once.
	signal.Reset(os.Interrupt, syscall.SIGTERM)
	if stopContext.Err() != nil {
		p.node.AbandonHandover(stopContext)
		for _, opened := range p.listeners {
			opened.removePath()
		}
		return nil
	}
	p.logger.Info("handing over", "path", state.Command.Path, "suspend_duration", suspendDuration,
		"stop_duration", time.Since(suspendedAt)-suspendDuration)
	return state.Execute()
}

// endLongWaits fails the reads of any protocol that still wait for an index, since every other client waits for
// them. Draining at once would also fail PING and the reads that need only a moment. It sleeps in steps, so that
// a stall of the process does not count.
func (p *process) endLongWaits(ctx context.Context) {
	for range http1.LongRequestDuration / longRequestPollInterval {
		if !syncutil.Sleep(ctx, longRequestPollInterval) {
			return
		}
	}
	p.node.service.Drain()
}

// suspendFrontends adds the plaintext connections to state, whose Listeners match p.listeners.
func (p *process) suspendFrontends(state *handover.State) {
	ctx, cancel := context.WithTimeout(context.Background(), suspendTimeout)
	defer cancel()
	go p.endLongWaits(ctx)
	var group sync.WaitGroup
	for i, suspended := range p.frontends {
		p.listeners[i].setOwnsPath(false)
		group.Go(func() {
			var collector handover.Collector
			if suspended.Suspend(ctx, collector.KeepConnection, errHandingOver) != nil {
				p.logger.Warn("closing client connections with unfinished requests", "timeout", suspendTimeout)
				suspended.Close()
			}
			state.Listeners[i].Connections = collector.Finish()
			if server, isRESP := suspended.(respFrontend); isRESP {
				state.Listeners[i].State = server.EncodeCursors()
			}
		})
	}
	group.Wait()
}
