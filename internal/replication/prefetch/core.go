package prefetch

import (
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// TickInterval is the longest time between two calls of Core.Advance while a prefetch is open.
	TickInterval = 20 * time.Millisecond

	// A source that answers neither a request nor an earlier one for silenceTimeout is replaced. It may itself wait for
	// three hops. One that gossip has replaced gets only replacedTimeout, since it is probably dead or slow.
	silenceTimeout, replacedTimeout = 1500 * time.Millisecond, 300 * time.Millisecond
	// A source that refuses is probably overloaded, so the delay before the next request doubles up to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 400 * time.Millisecond
	// targetLogDelay is what a node that is short of CPU lets its attachments add to the delay of its blocks.
	targetLogDelay = 80 * time.Millisecond
	// The node's link or CPU is needed for the log once its blocks are maxLogDelay later than they were, or once it is
	// maxStaleness behind. Bulk responses yield to a queue, but each source keeps a minimum rate, and together they
	// would fill a narrow link. The leader's window has room for that delay, and for the cancellation to arrive.
	maxLogDelay, maxStaleness = 350 * time.Millisecond, time.Second
	// maxWaitDuration is how long a block waits while none of its attachments arrives. It lets one source be replaced.
	maxWaitDuration = silenceTimeout + time.Second
	// The wait ends sooner after maxFailureCount failed requests for one of them: to the parent and to the fallback.
	maxFailureCount = 2
)

// Environment is the state of the node at a call of Core.Advance.
type Environment struct {
	// Parents holds the source of each stripe, or the zero value. Fallback serves the others, and repeated requests.
	Parents  []netip.AddrPort
	Fallback netip.AddrPort
	// Staleness is valid if IsStalenessKnown.
	Staleness        time.Duration
	IsStalenessKnown bool
	// IsShortOfCPU makes the node fetch only as fast as leaves its log timely.
	IsShortOfCPU bool
	// MemoryLimit is that of the process in bytes, or 0 if there is none.
	MemoryLimit int64
}

// Request asks Source for an attachment. Its ID is unique, and not 0.
type Request struct {
	ID     uint64
	Source netip.AddrPort
	Info   block.AttachmentInfo
	Rates  Rates
}

// Core is one node's part in the prefetches. It is not safe for concurrent use. Its times are monotonic.
type Core struct {
	cache cache

	// position is that of the last prefetch, also once it has ended.
	position block.PrefetchPosition
	// The open prefetch belongs to history and term. No block has included its attachments from
	// includedCount on. entries lists those from firstNumber on, which is greater only if the node has missed
	// announcements, by a restart or a snapshot.
	isOpen                     bool
	history, term              uint64
	includedCount, firstNumber uint64
	entries                    []entry

	// logTime is the Elapsed of the last applied block. bestOffset is the highest, in the open prefetch, of such a
	// time less the monotonic time of its application.
	logTime, bestOffset time.Duration

	pace          pace
	lastRequestID uint64
	cancelledIDs  []uint64
	// A block has waited for the attachments before awaitedCount at awaitedAt, if isAwaited. progressAt is the start
	// of that wait, or the arrival of one of those since.
	isAwaited             bool
	awaitedCount          uint64
	awaitedAt, progressAt time.Duration
	isPaused              bool
}

// entry is an announced attachment. If isHeld, it has a reference in the cache.
type entry struct {
	info   block.AttachmentInfo
	isHeld bool
	// request has the ID 0 unless it is running. requestedAt is its start or the source's last response to an earlier
	// request, behind which it may have waited. Without a request, it is the earliest time for the next.
	request     Request
	requestedAt time.Duration
	// parent is that of the entry's stripe at the time of the request.
	parent netip.AddrPort
	// attemptCount counts the requests, and failureCount those that failed while a block waited for the attachment.
	attemptCount, failureCount int
	// isDemanded is set once a peer has asked for the attachment.
	isDemanded bool
}

// NewCore returns a Core that knows no prefetch, for a node whose link carries linkBytesPerSecond.
func NewCore(linkBytesPerSecond int64) *Core {
	return &Core{
		cache: cache{items: map[block.Hash]cachedAttachment{}, evictedAt: map[block.Hash]time.Duration{}},
		pace:  pace{linkBytesPerSecond: linkBytesPerSecond, windowSize: initialWindowSize},
	}
}

// AddOwnAttachment takes, on the leader, an attachment that it is about to announce.
func (c *Core) AddOwnAttachment(now time.Duration, own *block.Attachment) {
	c.cache.addReference(own.Info.Hash, own.Data)
	c.cache.releaseLater(now, own.Info)
}

// AddBlock takes each block that the node has applied, in order. If it returns true, call Advance.
func (c *Core) AddBlock(now time.Duration, applied *block.Block) (hasChanged bool) {
	step := applied.GetPrefetchStep()
	isReplaced := applied.History != c.history || applied.Term != c.term || step != nil && step.ID != c.position.ID
	if hasChanged = c.isOpen && isReplaced; hasChanged {
		c.closePrefetch(now)
	}
	c.logTime = time.Duration(applied.Elapsed)
	c.bestOffset = max(c.bestOffset, c.logTime-now)
	if c.pace.recordBlock(now, c.bestOffset-(c.logTime-now) <= targetLogDelay); step == nil {
		return hasChanged
	}
	if !c.isOpen || step.FirstAnnounced != c.firstNumber+uint64(len(c.entries)) {
		c.closePrefetch(now)
		c.isOpen, c.history, c.term, c.firstNumber = true, applied.History, applied.Term, step.FirstAnnounced
		c.position, c.bestOffset = block.PrefetchPosition{ID: step.ID}, c.logTime-now
		c.pace.startPrefetch(now)
	}
	for _, info := range step.Announced {
		delete(c.cache.evictedAt, info.Hash) // A repeated transaction has the same attachments.
		data := c.cache.getData(info.Hash)
		if data != nil {
			c.cache.addReference(info.Hash, data)
		}
		c.entries = append(c.entries, entry{info: info, isHeld: data != nil})
	}
	c.includedCount = step.FirstIncluded + uint64(len(step.Included))
	if c.includedCount > c.firstNumber {
		c.dropEntries(now, int(min(c.includedCount-c.firstNumber, uint64(len(c.entries)))))
	}
	c.updatePosition()
	if step.IsLast {
		c.closePrefetch(now)
	}
	return true
}

func (c *Core) closePrefetch(now time.Duration) {
	c.dropEntries(now, len(c.entries))
	c.isOpen, c.entries = false, nil
}

func (c *Core) dropEntries(now time.Duration, count int) {
	for i := range c.entries[:count] {
		dropped := &c.entries[i]
		if c.cancelRequest(dropped); dropped.isHeld {
			c.cache.releaseLater(now, dropped.info)
		}
	}
	c.entries, c.firstNumber = c.entries[count:], c.firstNumber+uint64(count)
}

func (c *Core) cancelRequest(e *entry) {
	if e.request.ID != 0 {
		c.cancelledIDs, e.request.ID = append(c.cancelledIDs, e.request.ID), 0
	}
}

func (c *Core) updatePosition() {
	count := max(c.position.Count, c.includedCount)
	endNumber := c.firstNumber + uint64(len(c.entries))
	for c.firstNumber <= count && count < endNumber && c.entries[count-c.firstNumber].isHeld {
		count++
	}
	c.position.Count = count
}

// GetPosition returns how far the node holds or has applied the last prefetch that it knows.
func (c *Core) GetPosition() (position block.PrefetchPosition, isOpen bool) {
	return c.position, c.isOpen
}

// holdsAllAnnounced reports whether the position cannot advance before the next announcement.
func (c *Core) holdsAllAnnounced() bool {
	return c.position.Count >= c.firstNumber+uint64(len(c.entries))
}

// IsIdle reports whether Advance has nothing to do until the next AddBlock or AddOwnAttachment.
func (c *Core) IsIdle() bool { return !c.isOpen && len(c.cache.retained)+len(c.cache.evictions) == 0 }

// Advance returns the requests to start, and the IDs of those to cancel. Call it after each HandleResponse.
func (c *Core) Advance(now time.Duration, environment Environment) (started []Request, cancelledIDs []uint64) {
	c.cache.releaseExpired(now)
	isFresh := environment.IsStalenessKnown && environment.Staleness <= maxStaleness
	isTimely := c.bestOffset-(c.logTime-now) <= maxLogDelay
	isNeededByLog := c.isAwaited && now-c.awaitedAt <= maxStaleness
	c.isPaused = (!isFresh || !isTimely) && !isNeededByLog
	if isNeededByLog { // The log is late for lack of attachments, and not because of them.
		c.pace.recordBlock(now, true)
	}
	requestedSize := c.cancelRequests(now, environment)
	if room := c.pace.followLog(now, environment.IsShortOfCPU, requestedSize) - requestedSize; !c.isPaused {
		started = c.startRequests(now, environment, room)
	}
	cancelledIDs, c.cancelledIDs = c.cancelledIDs, nil
	return started, cancelledIDs
}

// cancelRequests returns the size of the requests that continue.
func (c *Core) cancelRequests(now time.Duration, environment Environment) (requestedSize int) {
	isOverloaded := false
	for i := range c.entries {
		e := &c.entries[i]
		if e.request.ID == 0 {
			continue
		}
		silence := now - e.requestedAt
		switch {
		case silence >= replacedTimeout && environment.getParent(c.firstNumber+uint64(i)) != e.parent:
			c.cancelRequest(e)
		case c.isPaused || silence >= silenceTimeout:
			c.cancelRequest(e)
			isOverloaded = isOverloaded || c.isPaused || now-c.pace.arrivedAt >= silenceTimeout
		default:
			requestedSize += e.info.Size
		}
	}
	if isOverloaded {
		c.pace.recordOverload(now)
	}
	return requestedSize
}

// listDueEntries returns the indexes of the entries to request. Those that a peer waits for come first, so a slow
// relay holds up its children only by what it needs for their stripes. The node's own next block precedes even those.
func (c *Core) listDueEntries(now time.Duration, environment Environment) []int {
	var urgent, others []int
	room := block.ComputeMaxPendingSize(environment.MemoryLimit)
	for i := 0; i < len(c.entries) && room > 0; i++ {
		e := &c.entries[i]
		switch room -= e.info.Size; {
		case e.isHeld || e.request.ID != 0 || now < e.requestedAt:
		case e.isDemanded || c.isAwaited && c.firstNumber+uint64(i) < c.awaitedCount:
			urgent = append(urgent, i)
		default:
			others = append(others, i)
		}
	}
	return append(urgent, others...)
}

func (c *Core) startRequests(now time.Duration, environment Environment, room int) (started []Request) {
	c.pace.isLimited = false
	// Two relays could fill their windows with requests that the other has no room to pass on. So an attachment that a
	// peer waits for needs no room if it precedes every running request.
	firstRequested := slices.IndexFunc(c.entries, func(e entry) bool { return e.request.ID != 0 })
	for _, i := range c.listDueEntries(now, environment) {
		e, number := &c.entries[i], c.firstNumber+uint64(i)
		isExempt := e.isDemanded && i < firstRequested && len(started) == 0
		if c.pace.isLimited = room <= 0; c.pace.isLimited && !isExempt {
			break
		}
		source := environment.selectSource(number, e)
		if !source.IsValid() {
			continue
		}
		c.lastRequestID++
		e.request = Request{c.lastRequestID, source, e.info, c.pace.getRates(now, environment.getShare(source))}
		e.requestedAt, e.parent, e.attemptCount = now, environment.getParent(number), e.attemptCount+1
		started, room = append(started, e.request), room-e.info.Size
	}
	return started
}

// selectSource alternates between the parent and another source, since either may be the one that fails. That is the
// fallback. If the parent is the fallback too, it is the parent of a following stripe, which fetches every attachment.
func (e Environment) selectSource(number uint64, missing *entry) netip.AddrPort {
	parent := e.getParent(number)
	if parent.IsValid() && parent != missing.request.Source {
		return parent
	} else if e.Fallback.IsValid() && e.Fallback != parent {
		return e.Fallback
	}
	for i := range uint64(len(e.Parents)) {
		if other := e.getParent(number + i); other.IsValid() && other != parent {
			return other
		}
	}
	return parent
}

func (e Environment) getParent(number uint64) netip.AddrPort {
	if len(e.Parents) == 0 {
		return netip.AddrPort{}
	}
	return e.Parents[number%uint64(len(e.Parents))]
}

// getShare returns the fraction of the stripes whose parent is source.
func (e Environment) getShare(source netip.AddrPort) float64 {
	count := 0
	for _, parent := range e.Parents {
		if parent == source {
			count++
		}
	}
	return float64(count) / float64(max(len(e.Parents), 1))
}

// HandleResponse ends a request. data is nil if that has failed, and has otherwise been checked against its Info.
func (c *Core) HandleResponse(now time.Duration, requestID uint64, data []byte) {
	for i := range c.entries {
		e := &c.entries[i]
		if e.request.ID != requestID {
			continue
		}
		isAwaited := c.isAwaited && c.firstNumber+uint64(i) < c.awaitedCount
		if isAwaited && data != nil {
			c.progressAt = now
		} else if isAwaited {
			e.failureCount++
		}
		retryDelay := min(minRetryDelay<<min((e.attemptCount-1)/2, 8), maxRetryDelay)
		if e.request.ID, e.requestedAt = 0, now+retryDelay; data != nil {
			c.cache.addReference(e.info.Hash, data)
			e.isHeld = true
			for j := range c.entries {
				if later := &c.entries[j]; later.request.ID > requestID && later.request.Source == e.request.Source {
					later.requestedAt = now
				}
			}
			c.pace.recordArrival(now, e.info.Size)
			c.updatePosition()
		}
		return
	}
}

// FindAttachment answers a peer. If data is nil, mayArrive says whether the peer should wait.
func (c *Core) FindAttachment(hash block.Hash) (data []byte, mayArrive bool) {
	if data = c.cache.getData(hash); data == nil {
		if i := slices.IndexFunc(c.entries, func(e entry) bool { return e.info.Hash == hash }); i >= 0 {
			c.entries[i].isDemanded = true
		}
	}
	_, isEvicted := c.cache.evictedAt[hash]
	return data, (!c.isOpen || !c.isPaused) && !isEvicted
}

// FindIncluded returns the attachments that step includes, or false if one is not held.
func (c *Core) FindIncluded(step *block.PrefetchStep) (attachments [][]byte, isHeld bool) {
	for _, info := range step.Included {
		data := c.cache.getData(info.Hash)
		if len(data) != info.Size {
			return nil, false
		}
		attachments = append(attachments, data)
	}
	return attachments, true
}

// AwaitIncluded records that the node's next block, which has step, has lacked an attachment since waitStart. It
// reports whether that block should continue to wait. Otherwise catch-up must supply it.
func (c *Core) AwaitIncluded(now, waitStart time.Duration, step *block.PrefetchStep) bool {
	c.progressAt = max(c.progressAt, waitStart)
	isAnnounced := c.isOpen && step.ID == c.position.ID && step.FirstIncluded >= c.firstNumber
	c.awaitedAt, c.awaitedCount = now, step.FirstIncluded+uint64(len(step.Included))
	c.isAwaited = isAnnounced && now-c.progressAt < maxWaitDuration
	for i := 0; i < len(c.entries) && c.firstNumber+uint64(i) < c.awaitedCount; i++ {
		if e := &c.entries[i]; !e.isHeld && e.failureCount >= maxFailureCount {
			c.isAwaited = false
		}
	}
	return c.isAwaited
}
