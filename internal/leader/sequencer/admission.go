package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// LargeFleetSiteCount is the roster size from which blocks have their longest interval.
const LargeFleetSiteCount = 64

const (
	// A relay sends about five times the log, most of a 200 Mbit/s link at the
	// first rate. Without sites, only the voters' disks and links are the limit.
	fleetLogBytesPerSecond, votersOnlyLogBytesPerSecond = 3_500_000, 100_000_000
	fleetKeysPerSecond, votersOnlyKeysPerSecond         = 100_000, 500_000

	// Every block costs every site packets and a signature check, so the interval
	// between blocks grows with the roster, up to LargeFleetSiteCount.
	minBlockInterval, maxBlockInterval = 500 * time.Microsecond, 20 * time.Millisecond
	// pipelinedBlockInterval is the least interval while an earlier block has yet
	// to commit. Each block costs every voter a sync, whatever its size.
	pipelinedBlockInterval = time.Millisecond

	// fullBlockInterval separates full blocks while background work fills the log.
	fullBlockInterval = 10 * time.Millisecond
	// Bounds on the uncompressed size of a full block; see getFullBlockSize.
	minFullBlockSize, maxFullBlockSize = 16 << 10, 192 << 10

	// maxBacklog is the burst that is admitted, as the time that the fleet needs
	// for it. It covers the writes that queue up during an election.
	maxBacklog = 500 * time.Millisecond
	// adminReserve is further backlog that only administrators may use.
	adminReserve = 250 * time.Millisecond
	// tokenShare is the part of the capacity that one token can take.
	tokenShare = 0.9
	// writeRateBurst is how far a token may run ahead of its own WriteRate.
	writeRateBurst = time.Second
	// Staging and expiry fill the log up to backgroundFillShare of the byte limit.
	// The rest is the relays' slack: a queue at any of them delays urgent writes.
	backgroundFillShare = 0.6
	// minBackgroundShare of the capacity keeps them moving under any other load.
	minBackgroundShare = 1.0 / 3
	// rangeDeleteKeyCount is the cost of a range tombstone, in keys. Applying one
	// does not visit the keys that it covers.
	rangeDeleteKeyCount = 20
)

// admission limits the log to what the fleet can carry. It converts bytes and
// keys into the time that they take at the limits, and runs the generic cell
// rate algorithm on that time, for the whole log and for each token.
type admission struct {
	bytesPerSecond, keysPerSecond float64
	// fillBytesPerSecond is the log rate up to which background work adds to it.
	fillBytesPerSecond float64
	blockInterval      time.Duration
	// compressionRatio is that of the last block that was not small.
	compressionRatio float64

	// total and fill are both the whole log, at their respective byte rates.
	total, fill account
	// background pays for staging and expiry.
	background account
	accounts   map[string]*account
	// chargedAccounts lists the accounts with usage in the open block.
	chargedAccounts []*account
}

type account struct {
	// busyUntil is when everything charged so far is paid off.
	busyUntil time.Duration
	// rateBusyUntil is the same for a token's own WriteRate.
	rateBusyUntil time.Duration
	// size and keyCount are the usage in the open block.
	size, keyCount int
}

// usage is the part of one block that an account pays for.
type usage struct {
	account        *account
	size, keyCount int
}

func (a *admission) setLimits(settings Settings, siteCount int) {
	bytesPerSecond, keysPerSecond, fillShare := fleetLogBytesPerSecond, fleetKeysPerSecond, backgroundFillShare
	if siteCount == 0 {
		bytesPerSecond, keysPerSecond, fillShare = votersOnlyLogBytesPerSecond, votersOnlyKeysPerSecond, 1
	}
	a.bytesPerSecond = float64(cmp.Or(settings.MaxLogBytesPerSecond, bytesPerSecond))
	a.fillBytesPerSecond = a.bytesPerSecond * fillShare
	a.keysPerSecond = float64(cmp.Or(settings.MaxKeysPerSecond, keysPerSecond))
	a.blockInterval = max(minBlockInterval, maxBlockInterval*time.Duration(siteCount)/LargeFleetSiteCount)
}

func (a *admission) getAccount(secretHash string) *account {
	if a.accounts[secretHash] == nil {
		a.accounts[secretHash] = &account{}
	}
	return a.accounts[secretHash]
}

func (a *admission) admit(now time.Duration, w *writer, submission *Submission) error {
	totalLimit := maxBacklog
	if w.Admin {
		totalLimit += adminReserve
	}
	if a.total.busyUntil-now > totalLimit || w.account.busyUntil-now > maxBacklog {
		return errcode.New(errcode.Overloaded,
			"writes exceed the cluster's limit of %.0f log bytes/s or %.0f keys/s; retry later", a.bytesPerSecond,
			a.keysPerSecond)
	}
	if w.WriteRate > 0 {
		if w.account.rateBusyUntil-now >= writeRateBurst {
			return errcode.New(errcode.Overloaded, "token %q exceeds its write rate of %d keys/s; retry later", w.Name,
				w.WriteRate)
		}
		keyCount := max(1, len(submission.then.ops), len(submission.otherwise.ops))
		if submission.Request.Publication != nil {
			keyCount = 1 // Its changes are known only after the evaluation; see commitDecision.
		}
		w.chargeWriteRate(now, keyCount)
	}
	return nil
}

func (w *writer) chargeWriteRate(now time.Duration, keyCount int) {
	if w.WriteRate > 0 {
		duration := time.Duration(keyCount) * time.Second / time.Duration(w.WriteRate)
		w.account.rateBusyUntil = max(now, w.account.rateBusyUntil) + duration
	}
}

// addUsage records a part of the open block. chargedAccount is nil for maintenance.
func (a *admission) addUsage(chargedAccount *account, size int, ops []kv.Op) {
	keyCount := 0
	for i := range ops {
		keyCount++
		if ops[i].Kind == kv.DeleteRange {
			keyCount += rangeDeleteKeyCount - 1
		}
	}
	a.total.size, a.total.keyCount = a.total.size+size, a.total.keyCount+keyCount
	if chargedAccount != nil {
		if chargedAccount.size == 0 {
			a.chargedAccounts = append(a.chargedAccounts, chargedAccount)
		}
		chargedAccount.size, chargedAccount.keyCount = chargedAccount.size+size, chargedAccount.keyCount+keyCount
	}
}

// takeUsages returns the recorded usages of the open block.
func (a *admission) takeUsages() []usage {
	usages := make([]usage, 0, 1+len(a.chargedAccounts))
	for _, charged := range slices.Insert(a.chargedAccounts, 0, &a.total) {
		usages = append(usages, usage{charged, charged.size, charged.keyCount})
		charged.size, charged.keyCount = 0, 0
	}
	a.chargedAccounts = nil
	return usages
}

// chargeBlock charges the result of takeUsages, now that its compressed size is known.
func (a *admission) chargeBlock(now time.Duration, usages []usage, size, compressedSize int) {
	charge := func(used usage, bytesPerSecond, share float64) {
		compressedBytes := float64(compressedSize) * float64(used.size) / float64(max(size, 1))
		seconds := max(compressedBytes/bytesPerSecond, float64(used.keyCount)/a.keysPerSecond) / share
		used.account.busyUntil = max(now, used.account.busyUntil) + time.Duration(seconds*float64(time.Second))
	}
	// No write is refused for fill or background, so their debts need other bounds.
	for _, used := range usages {
		switch used.account {
		case &a.total:
			a.fill.busyUntil = min(a.fill.busyUntil, now+maxBacklog)
			charge(usage{&a.fill, used.size, used.keyCount}, a.fillBytesPerSecond, 1)
			charge(used, a.bytesPerSecond, 1)
		case &a.background:
			a.background.busyUntil = now
			charge(used, a.bytesPerSecond, minBackgroundShare)
		default:
			charge(used, a.bytesPerSecond, tokenShare)
		}
	}
	if size >= minFullBlockSize {
		a.compressionRatio = float64(size) / float64(compressedSize)
	}
}

// getFullBlockSize returns the uncompressed size that ends a fragment or a block:
// what compresses to one fullBlockInterval of log. A relay forwards whole blocks, so
// their size adds to the latency of every hop.
func (a *admission) getFullBlockSize() int {
	size := a.fillBytesPerSecond * fullBlockInterval.Seconds() * max(a.compressionRatio, 1)
	return int(min(max(size, minFullBlockSize), maxFullBlockSize))
}

// nextBackgroundTime returns when staging or expiry may next add to the log.
func (a *admission) nextBackgroundTime() time.Duration {
	const timerTolerance = fullBlockInterval / 2
	return min(a.fill.busyUntil-timerTolerance, a.background.busyUntil)
}
