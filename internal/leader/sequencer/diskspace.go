package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/diskspace"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxSpaceWait is how long a large transaction waits for a checkpoint to free the voters' disks. Its own staging may
// be what fills them, and every other write is refused meanwhile.
const maxSpaceWait = 10 * time.Second

var (
	errDisksShort = errcode.New(errcode.Overloaded,
		"a majority of the voters has only the disk space left that it reserves for the next checkpoint; retry later. "+
			"If this lasts, delete keys or free space on the voters' disks")
	errDisksExhausted = errcode.New(errcode.Overloaded,
		"the disks of a majority of the voters are full; retry later. If this lasts, free space on them")
	// errStagingTooLarge is not retried by clients. Each attempt would fill the disks, and stop other puts, again.
	errStagingTooLarge = errcode.New(errcode.TooLarge,
		"the voters' disks have too little free space for this transaction, which needs twice its compressed size "+
			"and a copy of the key ranges that it changes; "+
			"write it in parts, delete keys, or free space on the voters' disks")
)

// diskSpace is the state of the disks of a majority of the voters.
type diskSpace struct {
	level diskspace.Level
	// lastWritableTime is when level last accepted every write.
	lastWritableTime time.Duration
}

// checkSubmission fails if the disks have no space for submission. Deletions and administration are accepted
// for longer than puts, because an operator needs them to free space.
func (d diskSpace) checkSubmission(submission *Submission) error {
	switch {
	case d.level >= diskspace.Exhausted:
		return errDisksExhausted
	case d.level == diskspace.Short && submission.addsData:
		return errDisksShort
	default:
		return nil
	}
}

// mayAddData reports whether request may put a user's key.
func mayAddData(request *txn.Request) bool {
	isUserPut := func(op kv.Op) bool { return op.Kind == kv.Put && op.Space == kv.User }
	isRollback := request.Publication != nil && request.Publication.Intent != nil &&
		request.Publication.Intent.Target != ""
	return isRollback || slices.ContainsFunc(request.Ops, isUserPut) || slices.ContainsFunc(request.ElseOps, isUserPut)
}

// SetSpaceLevel takes the level of a majority of the voters. Call it before each Tick.
func (c *Core) SetSpaceLevel(level diskspace.Level) {
	space := &c.jobs.space
	if space.level < diskspace.Short {
		space.lastWritableTime = c.now
	}
	if space.level = level; c.now-space.lastWritableTime < maxSpaceWait {
		return
	}
	for _, j := range slices.Clone(c.jobs.list) {
		if err := space.checkSubmission(j.submissions[0]); err != nil && j.staging.reference != nil {
			c.refuseJob(j, errStagingTooLarge)
		} else if err != nil {
			c.refuseJob(j, err)
		}
	}
}

// SetSpaceLevel passes the level of a majority of the voters to this and later terms. It never blocks.
func (r *Runner) SetSpaceLevel(level diskspace.Level) { r.spaceLevel.Store(uint32(level)) }

// LacksSpace reports whether the last level of SetSpaceLevel refuses puts.
func (r *Runner) LacksSpace() bool { return diskspace.Level(r.spaceLevel.Load()) >= diskspace.Short }
