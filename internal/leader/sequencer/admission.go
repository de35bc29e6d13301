package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/pacing"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// LargeFleetSiteCount is the roster size from which blocks have their longest interval.
const LargeFleetSiteCount = 64

const (
	// The limits that hold however much room the fleet has. The first, with parity, fills
	// most of a 200 Mbit/s link. Without sites, only the voters' disks and links count.
	fleetLogBytesPerSecond, votersOnlyLogBytesPerSecond = 12_000_000, 100_000_000
	defaultKeysPerSecond                                = 500_000

	// Every block costs every site packets and a signature check, so the interval
	// between blocks grows with the roster, up to LargeFleetSiteCount.
	minBlockInterval, maxBlockInterval = 500 * time.Microsecond, 20 * time.Millisecond
	// pipelinedBlockInterval is the least interval while an earlier block has yet
	// to commit. Each block costs every voter a sync, whatever its size.
	pipelinedBlockInterval = time.Millisecond

	// fullBlockSize, before compression, ends a block before its interval has passed. It does not
	// depend on the fleet's lag, because more blocks would add work at a site that is behind.
	fullBlockSize = 192 << 10

	// tokenShare is the part of the capacity that one token can take.
	tokenShare = 0.9
	// floorBurst covers the writes that queue during an election.
	floorBurst = 750 * time.Millisecond
	// writeRateBurst is how far a token may run ahead of its own WriteRate.
	writeRateBurst = time.Second
	// rangeDeleteKeyCount is the cost of a range tombstone, in keys. Applying one
	// does not visit the keys that it covers.
	rangeDeleteKeyCount = 20
)

// admission limits the log to what the fleet can carry, for the whole log and for each token.
// A write must be within the fixed limits, and within either the fleet's limit or the floor.
type admission struct {
	bytesPerSecond, keysPerSecond float64
	// guaranteedRate is the floor: a load within it is admitted whatever the fleet reports.
	guaranteedRate system.GuaranteedRate
	// fleet supplies further limits if hasSites.
	fleet    *pacing.Controller
	hasSites bool
	// rosterInterval is the block interval that the size of the roster calls for.
	rosterInterval time.Duration
	// commitLatency follows the shortest recent time from closing a block to applying it.
	commitLatency time.Duration
	// compressionRatio is that of the last block that was not small.
	compressionRatio float64

	// total is the whole log, which includes staging and expiry.
	total, staging, expiry account
	backgroundBuckets
	accounts map[string]*account
	// chargedAccounts lists the accounts with usage in the open block.
	chargedAccounts []*account
}

// bucket is the state of the generic cell rate algorithm: the time at which everything
// charged so far is paid off.
type bucket = time.Duration

func addDebt(debtor *bucket, now time.Duration, seconds float64) {
	*debtor = max(now, *debtor) + time.Duration(seconds*float64(time.Second))
}

type account struct {
	// One bucket for each limit. The floors pay only for the writes that exceed fleet.
	fixed, fleet, floorKeys, floorBytes, writeRate bucket
	// writeRateTokenCreatedAt identifies the token that owes writeRate, since a name can be created again.
	writeRateTokenCreatedAt time.Time
	// size and keyCount are the usage in the open block.
	size, keyCount int
}

// usage is the part of one block that an account pays for.
type usage struct {
	account        *account
	size, keyCount int
}

func (a *admission) setLimits(settings Settings, siteCount int) {
	a.hasSites = siteCount > 0
	bytesPerSecond := fleetLogBytesPerSecond
	if !a.hasSites {
		bytesPerSecond = votersOnlyLogBytesPerSecond
	}
	a.bytesPerSecond = float64(cmp.Or(settings.MaxLogBytesPerSecond, bytesPerSecond))
	a.keysPerSecond = float64(cmp.Or(settings.MaxKeysPerSecond, defaultKeysPerSecond))
	a.rosterInterval = max(minBlockInterval, maxBlockInterval*time.Duration(siteCount)/LargeFleetSiteCount)
}

// getBlockInterval returns the least time between two blocks that are not full. A few sites
// also get long blocks if that adds little to a write's latency, or if one of them lags. A site
// that is short of CPU up to doubles the interval; see journal/block-interval.md.
func (a *admission) getBlockInterval() time.Duration {
	if !a.hasSites {
		return a.rosterInterval
	}
	fleet, interval := a.fleet.GetState(), min(max(a.rosterInterval, a.commitLatency/3), maxBlockInterval)
	if fleet.IsLimiting() {
		interval = maxBlockInterval
	}
	return time.Duration(float64(interval) * (1 + fleet.CPUShortage))
}

// recordCommit follows a decrease at once, because a stall of a disk only adds latency.
func (a *admission) recordCommit(latency time.Duration) {
	const smoothingDivisor = 32
	a.commitLatency = min(latency, a.commitLatency+(latency-a.commitLatency)/smoothingDivisor)
}

func (a *admission) getAccount(tokenName string) *account {
	if a.accounts[tokenName] == nil {
		a.accounts[tokenName] = &account{}
	}
	return a.accounts[tokenName]
}

// openTimes holds the earliest time at which each limit admits another write.
type openTimes struct{ fixed, fleet, floor time.Duration }

func (t openTimes) getAdmissionTime() time.Duration { return max(t.fixed, min(t.fleet, t.floor)) }

// getOpenTimes lets token use tokenBurstShare of each burst, and the whole log totalBurstShare.
func (a *admission) getOpenTimes(token *account, tokenBurstShare, totalBurstShare float64) openTimes {
	getOpenTime := func(ofToken, ofTotal bucket, burst time.Duration) time.Duration {
		return max(ofToken-time.Duration(tokenBurstShare*float64(burst)),
			ofTotal-time.Duration(totalBurstShare*float64(burst)))
	}
	return openTimes{
		fixed: getOpenTime(token.fixed, a.total.fixed-a.backgroundBurst, pacing.MaxBurstDuration),
		fleet: getOpenTime(token.fleet, a.total.fleet, a.fleet.GetState().GetBurstDuration()),
		floor: getOpenTime(max(token.floorKeys, token.floorBytes), max(a.total.floorKeys, a.total.floorBytes),
			floorBurst),
	}
}

// permit names the limit within which a submission may be sequenced.
type permit uint8

const (
	permitNone permit = iota
	permitFleetLimit
	permitFloor
)

// getPermit requires that now is not before getAdmissionTime.
func (t openTimes) getPermit(now time.Duration) permit {
	if t.fleet > now {
		return permitFloor
	}
	return permitFleetLimit
}

// admit leaves chargeFloor to the caller, because a submission that waits for a lock needs another permit.
func (a *admission) admit(now time.Duration, w *writer, submission *Submission) (permit, error) {
	totalBurstShare := 1.0
	if w.Admin {
		totalBurstShare = 1.5 // A reserve for correcting an overload.
	}
	open := a.getOpenTimes(w.account, 1, totalBurstShare)
	if open.getAdmissionTime() > now {
		return permitNone, a.describeOverload(open.fixed > now)
	}
	if w.WriteRate > 0 {
		if !w.IsPrevious && !w.CreatedAt.Equal(w.account.writeRateTokenCreatedAt) {
			w.account.writeRate, w.account.writeRateTokenCreatedAt = now, w.CreatedAt
		}
		if w.account.writeRate-now >= writeRateBurst {
			return permitNone, errcode.New(errcode.Overloaded,
				"token %q exceeds its write rate of %d keys/s; retry later", w.Name, w.WriteRate)
		}
		keyCount := max(1, submission.countOps()-submission.countCollectionOps())
		if submission.isDifference() {
			keyCount = 1 // commitDecision charges the rest.
		}
		w.chargeWriteRate(now, keyCount)
	}
	return open.getPermit(now), nil
}

func (a *admission) chargeFloor(now time.Duration, token *account, submission *Submission) {
	keyCount, size := submission.countOps(), submission.Request.Size()+len(submission.Request.Message)
	if submission.size > maxInlineSize { // Its staging is paced as background work.
		keyCount, size = 1, maxInlineSize
	}
	a.addFloorDebt(now, token, keyCount, size)
}

// chargeExcessVersions takes the excessVersionSize of a decision that was not staged.
func (a *admission) chargeExcessVersions(now time.Duration, token *account, size int) {
	if size > 0 && a.getOpenTimes(token, 1, 1).fleet > now {
		a.addFloorDebt(now, token, 0, size)
	}
}

// addFloorDebt leaves the rest of tokenShare to other tokens when one takes the whole floor.
func (a *admission) addFloorDebt(now time.Duration, token *account, keyCount, size int) {
	keySeconds, byteSeconds := convertToSeconds(a.guaranteedRate, keyCount, size)
	addDebt(&token.floorKeys, now, keySeconds)
	addDebt(&token.floorBytes, now, byteSeconds)
	addDebt(&a.total.floorKeys, now, keySeconds*tokenShare)
	addDebt(&a.total.floorBytes, now, byteSeconds*tokenShare)
}

func (a *admission) describeOverload(isFixedLimit bool) error {
	if isFixedLimit {
		return errcode.New(errcode.Overloaded,
			"writes exceed the cluster's limit of %.0f log bytes/s or %.0f keys/s; retry later", a.bytesPerSecond,
			a.keysPerSecond)
	}
	if a.fleet.GetState().SlowestReplica == "" {
		return errcode.New(errcode.Overloaded,
			"writes exceed the limit that applies while no site reports its lag; retry later")
	}
	return errcode.New(errcode.Overloaded,
		"writes exceed the rate at which the sites apply them; `epilog status` names the slowest; retry later")
}

func (w *writer) chargeWriteRate(now time.Duration, keyCount int) {
	if w.WriteRate > 0 {
		addDebt(&w.account.writeRate, now, float64(keyCount)/float64(w.WriteRate))
	}
}

// addUsage records a part of the open block. chargedAccount is nil for maintenance.
func (a *admission) addUsage(chargedAccount *account, size int, ops []kv.Op) {
	keyCount := 0
	for i := range ops {
		keyCount += weighOp(&ops[i])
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
	fleet := a.fleet.GetState()
	for _, used := range usages {
		compressedBytes := float64(compressedSize) * float64(used.size) / float64(max(size, 1))
		keySeconds := float64(used.keyCount) / a.keysPerSecond
		seconds := max(compressedBytes/a.bytesPerSecond, keySeconds)
		var cost float64
		if a.hasSites {
			cost = pacing.ComputeCost(a.guaranteedRate, compressedBytes, used.size, used.keyCount)
		}
		switch used.account {
		case &a.total:
			a.fleet.AddCost(cost)
			a.chargeAccount(&a.total, now, seconds, cost/fleet.WriteLimit)
			addBoundedDebt(&a.fillFixed, now, pacing.MaxBurstDuration+a.backgroundBurst, seconds)
			if fleet.IsLimiting() {
				cost = max(cost, pacing.ComputeLinkCost(a.guaranteedRate, compressedBytes))
			}
			addBoundedDebt(&a.fillFleet, now, pacing.MaxBurstDuration, cost/fleet.StagingLimit)
		case &a.staging:
			addBoundedDebt(&a.stagingReserve, now, a.getBlockInterval(),
				max(seconds/minStagingShare, cost/fleet.StagingReserve))
		case &a.expiry:
			keySeconds, byteSeconds := convertToSeconds(a.guaranteedRate, used.keyCount, used.size)
			floorSeconds := tokenShare * max(keySeconds, byteSeconds)
			addBoundedDebt(&a.expiryReserve, now, a.getBlockInterval(),
				max(seconds/expiryShare, min(cost/fleet.WriteLimit/expiryShare, floorSeconds)))
		default:
			a.chargeAccount(used.account, now, seconds/tokenShare, cost/fleet.WriteLimit/tokenShare)
		}
	}
	if size >= minFragmentSize {
		a.compressionRatio = float64(size) / float64(compressedSize)
	}
}

func (a *admission) chargeAccount(charged *account, now time.Duration, fixedSeconds, fleetSeconds float64) {
	addDebt(&charged.fixed, now, fixedSeconds)
	// The floor admits writes beyond the fleet's limit, so their debt needs a bound.
	addBoundedDebt(&charged.fleet, now, 2*a.fleet.GetState().GetBurstDuration(), fleetSeconds)
}
