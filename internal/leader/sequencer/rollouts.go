package sequencer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// overlaySweepInterval is the time between two deletions of what ended overlays leave.
	overlaySweepInterval = time.Second
	// A failed completion is repeated after a delay that doubles between these bounds.
	minCompletionDelay, maxCompletionDelay = 250 * time.Millisecond, time.Minute
)

// overlayUpkeep is the state of the work on overlays that the leader does without a client. The records alone say
// what is due, so a new leader needs nothing from its predecessor.
type overlayUpkeep struct {
	completions   map[system.OverlayID]*completion
	sweeper       rollout.Sweeper
	nextSweepTime time.Duration
	// seedCount counts the values of Submission.overlayIDSeed in the term.
	seedCount uint64
}

// completion is the leader's attempts to make one finished rollout an applied version.
type completion struct {
	overlayID system.OverlayID
	prefix    []byte
	// writer has the name of the rollout's author. It needs no token, which may have been revoked since the finish.
	writer           *writer
	isRunning        bool
	retryTime, delay time.Duration
}

// maintainOverlays aborts overdue rollouts, completes finished ones, and deletes the entries of ended overlays.
// A heartbeat follows each call within heartbeatInterval, so it needs no deadline of its own.
func (c *Core) maintainOverlays() {
	catalog, err := c.records.loadCatalog(&c.state)
	if err != nil || catalog.IsEmpty() {
		return // Every write reports a damaged record.
	}
	if change, reason := catalog.AbortOverdue(audit.ClusterAuthor, c.time); change.HasRecords() {
		draft := audit.DescribeOverlayChanges(&txn.Request{Message: reason}, audit.ClusterAuthor, change.Audit)
		abort := decision{overlayDecision: overlayDecision{overlayChange: change, overlayAudit: draft}}
		ops := abort.buildFinalOps(&c.state, c.getLastIndex()+1, c.time)
		transaction := block.Transaction{Modifies: true, Author: audit.ClusterAuthor, Message: reason, Ops: ops}
		c.appendTransaction(transaction, nil, writeset.New(ops))
		c.sealIfFull()
		return // The catalog is outdated.
	}
	upkeep := &c.overlayUpkeep
	if c.now >= upkeep.nextSweepTime {
		upkeep.nextSweepTime = c.now + overlaySweepInterval
		if ops, err := upkeep.sweeper.BuildOps(&c.state, catalog); err == nil && len(ops) > 0 {
			c.appendMaintenance(ops...)
		}
	}
	for _, submission := range upkeep.listDueCompletions(catalog.ListFinished(), c) {
		c.Submit(submission)
	}
}

// auditRestoreAborts records the rollouts that the first state after restore has aborted.
func (c *Core) auditRestoreAborts(restore system.Restore) {
	catalog, err := c.records.loadCatalog(&c.state)
	if err != nil {
		return // Every write reports a damaged record.
	}
	changes := catalog.DescribeRestoreAborts(restore.FirstIndex)
	request := &txn.Request{Message: fmt.Sprint("restore of the backup at index ", restore.BackupIndex)}
	if restore.IsVouch {
		request.Message = fmt.Sprint("vouch for the state at index ", restore.BackupIndex)
	}
	if draft := audit.DescribeOverlayChanges(request, audit.ClusterAuthor, changes); draft != nil {
		c.appendMaintenance(draft.BuildOps(&c.state, c.getLastIndex(), c.time.Wall)...)
	}
}

// listDueCompletions returns a new attempt for each of finished that has none and need not wait.
func (u *overlayUpkeep) listDueCompletions(finished rollout.Overlays, c *Core) (due []*Submission) {
	maps.DeleteFunc(u.completions, func(id system.OverlayID, _ *completion) bool {
		return !slices.ContainsFunc(finished, func(overlay *system.Overlay) bool { return overlay.ID == id })
	})
	for _, overlay := range finished {
		pending := u.completions[overlay.ID]
		if pending == nil {
			token := system.Token{Name: overlay.Rollout.Author, Admin: true}
			pending = &completion{overlayID: overlay.ID, prefix: overlay.Prefix, writer: newWriter(token, c.limiter)}
			u.completions[overlay.ID] = pending
		}
		if pending.isRunning || c.now < pending.retryTime {
			continue
		}
		submission, err := Prepare(rollout.BuildCompletionRequest(overlay), c.time)
		if err != nil {
			pending.endAttempt(c.now, err, &c.effects)
			continue
		}
		submission.completion, pending.isRunning, due = pending, true, append(due, submission)
	}
	return due
}

// endAttempt takes the error of the Reply to the running attempt.
func (p *completion) endAttempt(now time.Duration, err error, effects *Effects) {
	p.isRunning, p.delay = false, min(max(2*p.delay, minCompletionDelay), maxCompletionDelay)
	p.retryTime = now + p.delay
	if code := errcode.Of(err); code == errcode.Overloaded {
		p.delay = 0
	} else if code == errcode.TooLarge || code == errcode.InvalidRequest {
		effects.Warnings = append(effects.Warnings,
			fmt.Errorf("make the rollout of prefix %q an applied version: %w", p.prefix, err))
	}
}
