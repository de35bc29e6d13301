package sequencer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// attachmentSize is about the compressed size of an attachment. Each hop passes one on only when it has all of it.
	attachmentSize = 48 << 10
	// A block includes no further attachment once it has maxIncludedSize or maxIncludedKeyCount, so a store
	// applies it within the buffers that it reuses. The next one may follow after fullBlockInterval.
	maxIncludedSize, maxIncludedKeyCount = 3 * admission.FullBlockSize, block.ReusedOpCount / 2
	fullBlockInterval                    = 4 * time.Millisecond
	// While attachments are on their way, a block follows within maxBlockGap, so a site soon notices a late one.
	maxBlockGap = 40 * time.Millisecond
	// maxConfirmationWait is the longest that the log waits for a prefetch that was ahead of it.
	// maxBusyConfirmationWait replaces it while a site is short of CPU, and outlasts an ordinary stall of its host.
	maxConfirmationWait, maxBusyConfirmationWait = time.Second, 3 * time.Second
	// While a site is short of CPU, a prefetch starts once the log would need minPrefetchSpeedup times as long as the
	// announcements. That gains where hosts stall in turn, and loses where all are saturated at once.
	// Its rate is first judged after minLogDelayCount times the delay of a prefetch, in which the window has grown.
	minPrefetchSpeedup, minLogDelayCount = 1.25, 2
	// A prefetch that the log has overtaken entirely, or for maxOvertakenDuration although every site has ample CPU,
	// only doubles the traffic and narrows the window. It is abandoned, and no other starts for prefetchBackoff.
	maxOvertakenDuration, prefetchBackoff = 2500 * time.Millisecond, 30 * time.Second
)

var errPrefetchOvertaken = errors.New("a site receives it more slowly than the log")

// prefetch sends the later fragments of one staging ahead of the log, as attachments.
//
// It is only a prediction of those fragments. The staging advances when a block includes an attachment, and only
// if that equals the fragment that the job's current operations give. So the Core may skip an attachment, or close
// the prefetch, at any time. Those operations then travel in the log, within the window.
//
// The log carries the operations before the queue while the first attachments are on their way. It also overtakes an
// attachment that is still unconfirmed when the log alone would have reached it. So no site can stop a staging,
// and the guaranteed rate depends on no report of a prefetch.
//
// In the log, all sites move at the pace of whichever is slowest at the moment, so their stalls add up. Attachments
// are announced at a steady rate instead, and each site fetches them when it has time. Only their inclusion, about a
// fifth of the work, waits for all sites together.
type prefetch struct {
	job *job
	id  uint64
	attachmentQueue
	// dueTime is when the log alone would have reached the first attachment.
	dueTime      time.Duration
	hasInclusion bool
	// The log has skipped every attachment since overtakenAt, if isOvertaken.
	isOvertaken bool
	overtakenAt time.Duration
	// skippedDuration is what the guaranteed rate needs for the attachments that skipAhead has skipped, less what it
	// needs for those included since.
	skippedDuration time.Duration
	// hasNews is set if the nodes have yet to learn of a skipped attachment, or of isClosed.
	isClosed, hasNews bool
}

// prefetchState is the Core's part of the prefetches. At most one is open.
type prefetchState struct {
	open *prefetch
	// No prefetch starts before startTime. stepTime is when a step may end a block early.
	startTime, stepTime time.Duration
}

// close returns the rest of the staging to the log. p may be nil.
func (p *prefetch) close() {
	if p != nil && !p.isClosed {
		p.isClosed, p.hasNews, p.job.prefetch = true, true, nil
	}
}

func (c *Core) abandonPrefetch(p *prefetch, cause error) {
	c.effects.Warnings = append(c.effects.Warnings, fmt.Errorf(
		"prefetch a large transaction: %w; it continues in the log, as do all others for %v", cause, prefetchBackoff))
	c.prefetches.startTime = c.now + prefetchBackoff
	p.close()
}

// FinishCompression takes the CompressionTask of Effects after its Run has returned.
func (c *Core) FinishCompression(task *CompressionTask) {
	if task.err != nil {
		c.abandonPrefetch(task.prefetch, task.err)
	} else {
		task.prefetch.markCompressed()
	}
}

// getUnlockedOps returns the operations of j that no amendment changes, or false while they are unknown.
func (j *job) getUnlockedOps() (ops []kv.Op, isKnown bool) {
	if d := j.getStagingDecision(); d != nil {
		return d.ops[:d.unlockedOpCount], true
	}
	return nil, false
}

// startPrefetch looks for a staging that would take the log longer than a prefetch needs to start.
func (c *Core) startPrefetch() {
	if !c.limiter.CanPrefetch() || c.now < c.prefetches.startTime {
		return
	}
	for _, j := range c.jobs.list {
		if !c.jobs.canStage(j) {
			continue
		}
		ops, _ := j.getUnlockedOps()
		if start := (fragmentCursor{opCount: c.findPrefetchStart(j)}); start.opCount < len(ops) {
			size := min(attachmentSize/(1-j.getStagingDecision().compressionSaving), admission.FullBlockSize)
			limit := fragmentLimit{
				size:     cmp.Or(c.settings.ForcedAttachmentSize, int(size)),
				keyCount: c.limiter.GetMaxFragmentKeyCount(), endsBeforeLargeValue: true,
			}
			var memoryLimit int64
			if c.settings.GetMemoryLimit != nil {
				memoryLimit = c.settings.GetMemoryLimit()
			}
			j.prefetch = &prefetch{
				job: j, id: c.head.Sequence + 1,
				attachmentQueue: attachmentQueue{
					limit: limit, maxSize: block.ComputeMaxPendingSize(memoryLimit), start: start, end: start,
				},
			}
			if c.settings.ForcedAttachmentSize > 0 { // Its first operation does not keep the log busy.
				j.prefetch.dueTime = c.now + maxConfirmationWait
			} else if !c.limiter.HasAmpleCPU() {
				j.prefetch.dueTime = c.now + c.getRestartDuration()
			}
			c.prefetches.open = j.prefetch
			return
		}
	}
}

// findPrefetchStart returns the first operation of j that the log would not reach before a prefetch could
// deliver it. It returns math.MaxInt if too little follows that operation to be worth a prefetch.
func (c *Core) findPrefetchStart(j *job) int {
	d := j.getStagingDecision()
	if c.settings.ForcedAttachmentSize > 0 {
		return j.staging.opCount + 1
	} else if c.limiter.IsBatch(d.load) {
		return math.MaxInt
	}
	total := admission.AttachmentSize{
		CompressedSize: int(float64(d.size) * (1 - d.compressionSaving)), Size: d.size, KeyCount: len(d.ops),
	}
	if !c.limiter.HasAmpleCPU() {
		if c.isLogTooSlow(&j.staging, total) {
			return j.staging.opCount + 1
		}
		return math.MaxInt
	}
	logDuration := c.limiter.EstimateLogDuration(total)
	loggedSize := int(float64(d.size) * min(float64(c.limiter.GetPrefetchDelay())/float64(logDuration), 1))
	// A prefetch narrows the window, so it gains nothing unless it carries at least as much as the log.
	if prefetchedSize := d.size - j.staging.size - loggedSize; prefetchedSize < loggedSize {
		return math.MaxInt
	}
	start := j.staging.opCount
	for size := 0; start < len(d.ops) && size <= loggedSize; start++ {
		size += d.ops[start].Size() + recordOverhead
	}
	return start
}

// isLogTooSlow reports whether a prefetch would finish s much sooner than the log does at its rate so far. A byte costs
// a site as much CPU either way, so hosts that are slow, but do not stall, keep the log.
func (c *Core) isLogTooSlow(s *staging, total admission.AttachmentSize) bool {
	elapsed, delay := c.now-s.startTime, c.limiter.GetPrefetchDelay()
	if s.reference == nil || elapsed < minLogDelayCount*delay {
		return false
	}
	stagedShare := float64(s.size) / float64(total.Size)
	prefetchDuration := float64(delay) + (1-stagedShare)*float64(c.limiter.EstimateAnnouncementDuration(total))
	return float64(elapsed)*(1-stagedShare) > minPrefetchSpeedup*prefetchDuration*stagedShare
}

// advancePrefetch does the work of the open prefetch that is due. If it returns true, the open block must be closed.
func (c *Core) advancePrefetch() (hasStep bool) {
	if c.prefetches.open == nil {
		c.startPrefetch()
	}
	p := c.prefetches.open
	if p == nil {
		return false
	}
	c.confirmAttachments(p)
	if ops, isKnown := p.job.getUnlockedOps(); isKnown && !p.isClosed {
		c.overtakeAttachments(p)
		if p.isExhausted(ops) {
			p.close()
		} else if attachments := p.cutAttachments(ops); len(attachments) > 0 {
			c.effects.CompressionTask = &CompressionTask{prefetch: p, attachments: attachments}
		}
	}
	if at, hasWork := c.nextPrefetchTime(); !hasWork || c.now < at {
		return false
	}
	step := &block.PrefetchStep{
		ID: p.id, FirstIncluded: p.firstNumber, FirstAnnounced: p.firstNumber + uint64(p.announcedCount),
	}
	c.open.body.Prefetch, c.open.size = step, c.open.size+recordOverhead
	c.prefetches.stepTime = c.now + 2*c.limiter.GetBlockInterval() // A stream of full blocks must not starve it.
	c.announceAttachments(p, step)
	c.includeAttachments(p, step)
	if step.IsLast, p.hasNews = p.isClosed, false; p.isClosed {
		c.prefetches.open = nil
	}
	return true
}

// confirmAttachments follows the fleet's reports. The position falls when a site that is behind counts again. Its
// next block would otherwise wait for all the attachments that the others have fetched meanwhile.
func (c *Core) confirmAttachments(p *prefetch) {
	heldNumber := max(c.limiter.GetPrefetchPosition().GetCount(p.id), p.firstNumber)
	p.confirmedCount = int(min(heldNumber-p.firstNumber, uint64(p.announcedCount)))
	if p.confirmedCount < p.announcedCount {
		c.limiter.RecordAttachmentsInFlight()
	}
}

// recordInclusion postpones the overtaking. A confirmation does not, since it can be withdrawn and repeated.
func (c *Core) recordInclusion(p *prefetch, size admission.AttachmentSize) {
	maxWait, logDuration := maxBusyConfirmationWait, c.limiter.EstimateLogDuration(size)
	if c.limiter.HasAmpleCPU() {
		maxWait = maxConfirmationWait
	}
	p.dueTime = min(max(p.dueTime, c.now)+logDuration, c.now+maxWait)
	p.skippedDuration, p.hasInclusion, p.isOvertaken = max(p.skippedDuration-logDuration, 0), true, false
}

// getRestartDuration returns the time in which a site that is short of CPU confirms its first attachment.
func (c *Core) getRestartDuration() time.Duration {
	return c.limiter.GetPrefetchDelay() + maxConfirmationWait
}

// overtakeAttachments gives the log more operations, while its next fragment would end at an overdue attachment.
func (c *Core) overtakeAttachments(p *prefetch) {
	if p.job.staging.fragmentCursor == p.start { // The log is waiting.
		p.dueTime = min(p.dueTime, c.now+maxBusyConfirmationWait)
	}
	if p.confirmedCount > 0 || c.now < p.dueTime {
		return
	}
	ops, _ := p.job.getUnlockedOps()
	end := p.job.staging.fragmentCursor
	end.cutFragment(ops, fragmentLimit{size: admission.FullBlockSize, keyCount: p.limit.keyCount})
	if end.opCount >= p.start.opCount && !c.limiter.HasAmpleCPU() && c.settings.ForcedAttachmentSize == 0 {
		c.skipAhead(p)
	}
	for end.opCount >= p.start.opCount && p.compressedCount > 0 && !p.isClosed {
		c.skipOperation(p)
	}
}

// skipAhead gives the log a run of attachments at once, and postpones the next by what the guaranteed rate needs for
// that run. The log usually needs less, and then pauses.
//
// Sites fetch the first attachments first, and those that are short of CPU fetch only what the log leaves time for. If
// the log skipped one attachment after another, each would be dropped while it was being fetched. No site would ever
// confirm one again, and all would pay twice. The runs double while no inclusions make up for them, so a site that
// cannot fetch at all causes only a few pauses.
func (c *Core) skipAhead(p *prefetch) {
	p.dueTime = c.now
	for endTime := c.now + c.getRestartDuration() + p.skippedDuration; p.dueTime < endTime &&
		p.compressedCount > 0 && !p.isClosed; {
		p.dueTime += c.limiter.EstimateLogDuration(c.skipOperation(p))
	}
	p.skippedDuration += p.dueTime - c.now
}

// skipOperation leaves the attachments up to the start of the next operation to the log, and returns their size.
func (c *Core) skipOperation(p *prefetch) admission.AttachmentSize {
	if !p.isOvertaken {
		p.isOvertaken, p.overtakenAt = true, c.now
	}
	ops, _ := p.job.getUnlockedOps()
	skipped, isAtOp := p.skipToNextOp()
	isWasted := !p.hasInclusion && p.isExhausted(ops)
	if p.hasNews = true; isWasted || c.now-p.overtakenAt >= maxOvertakenDuration && c.limiter.HasAmpleCPU() {
		c.abandonPrefetch(p, errPrefetchOvertaken)
	} else if !isAtOp {
		p.close()
	}
	return skipped
}

// canInclude reports whether the first attachment is confirmed, and is the next fragment of the staging.
func (p *prefetch) canInclude() bool {
	isNext := p.job.staging.reference != nil && p.job.staging.fragmentCursor == p.start
	return !p.isClosed && p.confirmedCount > 0 && isNext && p.job.getStagingDecision() != nil
}

// nextPrefetchTime returns when the next step is due.
func (c *Core) nextPrefetchTime() (at time.Duration, hasWork bool) {
	p := c.prefetches.open
	if p == nil {
		return 0, false
	}
	at = math.MaxInt64
	if p.hasNews {
		at = c.now
	}
	if p.confirmedCount < p.announcedCount {
		at = min(at, c.lastSealTime+maxBlockGap)
	}
	if p.announcedCount < p.compressedCount {
		at = min(at, c.limiter.GetAnnouncementTime())
	}
	if p.canInclude() && c.inFlightSize < maxStagingInFlightSize {
		at = min(at, c.limiter.GetInclusionAllowance(c.now).OpenTime)
	}
	// A step travels in a block that is due anyway.
	blockTime := min(c.prefetches.stepTime, c.lastSealTime+c.limiter.GetBlockInterval())
	if stagingTime, isStaging := c.nextStagingTime(); isStaging {
		blockTime = min(blockTime, stagingTime)
	}
	return max(at, blockTime), at != math.MaxInt64
}

func (c *Core) announceAttachments(p *prefetch, step *block.PrefetchStep) {
	for !p.isClosed && p.announcedCount < p.compressedCount && c.now >= c.limiter.GetAnnouncementTime() {
		announced := p.pending[p.announcedCount]
		c.limiter.ChargeAnnouncement(c.now, announced.size)
		step.Announced = append(step.Announced, announced.Info)
		c.effects.Announced = append(c.effects.Announced, announced.Attachment)
		p.announcedCount++
	}
}

func (c *Core) includeAttachments(p *prefetch, step *block.PrefetchStep) {
	allowance := c.limiter.GetInclusionAllowance(c.now)
	if c.now < allowance.OpenTime || c.inFlightSize >= maxStagingInFlightSize {
		return
	}
	ops, _ := p.job.getUnlockedOps()
	var total admission.AttachmentSize
	for p.canInclude() && float64(total.Size) < allowance.GetSize() {
		if total.Size >= maxIncludedSize || total.KeyCount >= maxIncludedKeyCount {
			c.prefetches.stepTime = min(c.prefetches.stepTime, c.now+fullBlockInterval)
			return
		}
		next, cursor := p.pending[0], p.start
		fragment, _ := cursor.cutFragment(ops, p.limit)
		if !slices.EqualFunc(fragment.Ops, next.Fragment.Ops, areOpsEqual) ||
			!bytes.Equal(fragment.PartialValue, next.Fragment.PartialValue) {
			p.close()
			return
		}
		p.job.staging.takeFragment(ops, p.limit)
		step.StagingID, step.Included = p.job.staging.reference.ID, append(step.Included, next.Info)
		c.open.body.Attachments = append(c.open.body.Attachments, next.Attachment)
		c.open.size += next.Info.Size
		c.limiter.AddAttachmentUsage(next.size)
		c.recordInclusion(p, next.size)
		total.Add(next.size)
		if p.removeFirst(); p.isExhausted(ops) {
			p.close()
		}
	}
}
