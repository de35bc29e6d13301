package admission

import (
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/lag"
)

const (
	// UpdateInterval is how often Limiter.Update should be called while the log is busy.
	UpdateInterval = 5 * time.Millisecond
	// LargeFleetSiteCount is the roster size from which blocks have their longest interval.
	LargeFleetSiteCount = 64
	// FullBlockSize is the uncompressed size that ends a block before its interval. It does not
	// depend on the fleet's lag, because more blocks would add work at a site that is behind.
	FullBlockSize = 192 << 10
	// MaxBlockInterval is the interval of a large fleet. Every block costs every site packets and a signature
	// check, so the interval grows with the roster, from minBlockInterval.
	MaxBlockInterval = 20 * time.Millisecond
	minBlockInterval = 500 * time.Microsecond

	// The limits that hold however much room the fleet has. The first, with parity, fills
	// most of a 200 Mbit/s link. Without sites, only the voters' disks and links count.
	fleetLogBytesPerSecond, votersOnlyLogBytesPerSecond = 12_000_000, 100_000_000
	defaultKeysPerSecond                                = 500_000

	// rateDuration is the time constant of the mean rates. It is that of a report's spare CPU.
	rateDuration = 4 * time.Second
	// Up to lightRate, in multiples of the rated load, the log is not the cause of any lag: the slowest replica that
	// the promise covers applies more. Writes must also stay within lightWriteRate, which a flood exceeds even at
	// guaranteedLogRate. Otherwise the queue of a flood at a replica with just that capacity would widen the window.
	lightRate, lightWriteRate = 1.2, 1.08
)

// Limits is the configuration of a Limiter.
type Limits struct {
	GuaranteedRate system.GuaranteedRate
	// SiteCount counts the replicas on the roster. Without any, only the fixed limits apply.
	SiteCount int
	// The fixed limits hold however much room the fleet has. 0 selects a default.
	MaxLogBytesPerSecond, MaxKeysPerSecond int
}

// Limiter admits the log of one leader's term. It is not safe for concurrent use. Its parameters now are
// monotonic times, and a blockTime is an elapsed time of the cluster.
type Limiter struct {
	// BackgroundBurst is how far staging and expiry may run ahead of the fixed limits. Its default
	// lets a rule set commit within a short timeout under a low limit.
	BackgroundBurst time.Duration

	limits                        Limits
	bytesPerSecond, keysPerSecond float64
	fleet                         fleetState
	window                        window
	capacity                      capacityMeter
	updatedAt                     time.Duration
	// commitLatency follows the shortest recent time from closing a block to applying it.
	commitLatency time.Duration

	// total holds the buckets that all writes share. maintenance is the log that no client has caused.
	total, maintenance Account
	accounts           map[string]*Account
	staging, expiry    Background
	fill               fillBuckets
	// requestedKeys and requestedBytes hold the requests of all tokens at the guaranteed rate. They refuse nothing.
	requestedKeys, requestedBytes bucket
	// guaranteedExpiry holds expiry at the guaranteed rate, which it gets beside any writes.
	guaranteedExpiry bucket
	// guaranteedStaging does the same for staging, while isWaitingFutile.
	guaranteedStaging bucket
	// attachments is the staging that was prefetched, and openAttachments its part of the open block.
	attachments                     Background
	openAttachments                 AttachmentSize
	announcementPace, inclusionPace bucket
	// chargedAccounts lists the accounts with usage in the open block.
	chargedAccounts           []*Account
	writeRate, backgroundRate rateMeter
}

// Account is the state of one token, or of one kind of background work.
type Account struct {
	fixed, guaranteedKeys, guaranteedBytes, writeRate bucket
	// lightUse has a debt while the account takes more than lightShare of the fixed limits.
	lightUse bucket
	// pace spreads the account's use of the window.
	pace bucket
	// writeRateTokenCreatedAt identifies the token that owes writeRate, since a name can be created again.
	writeRateTokenCreatedAt time.Time
	// unconfirmed is the account's part of the window.
	unconfirmed time.Duration
	// size and keyCount are the usage in the open block, and changeSize the Load.ChangeSize of its unstaged writes.
	size, keyCount, changeSize int
	// costPerChangeByte is the cost of the account's last block in seconds, over its changeSize. The guaranteed rate
	// counts that until floodingUntil.
	costPerChangeByte float64
	floodingUntil     time.Duration
	// requestBytes is what guaranteedBytes would be without that cost; see recheckFlood.
	requestBytes     bucket
	floodRecheckTime time.Duration
	// recheckedBurst replaces floodBurst until recheckEndTime.
	recheckEndTime time.Duration
}

// Usage is the part of one block that an account pays for.
type Usage struct {
	account                    *Account
	size, keyCount, changeSize int
	// attachedSize is the compressed size of attachments, and 0 for any other usage.
	attachedSize int
}

// rateMeter is a moving mean of cost a second, which is in multiples of the rated load.
type rateMeter struct {
	mean float64
	// cost has been added since the last update.
	cost time.Duration
}

func (m *rateMeter) update(elapsed time.Duration) {
	m.mean += (m.cost.Seconds() - m.mean*elapsed.Seconds()) / (elapsed + rateDuration).Seconds()
	m.cost = 0
}

// NewLimiter returns a Limiter that has no report yet. Call SetLimits before any other method.
func NewLimiter(blockTime time.Duration) *Limiter {
	l := &Limiter{
		BackgroundBurst: time.Second, accounts: map[string]*Account{}, updatedAt: blockTime,
		fleet:   fleetState{paths: map[string]path{}},
		staging: Background{fixedShare: stagingShare, compressedShare: 1},
		expiry:  Background{fixedShare: expiryShare, compressedShare: 1},

		attachments: Background{fixedShare: stagingShare, compressedShare: 1},
	}
	l.Update(blockTime, nil)
	return l
}

// SetLimits replaces the configuration.
func (l *Limiter) SetLimits(limits Limits) {
	bytesPerSecond := fleetLogBytesPerSecond
	if limits.SiteCount == 0 {
		bytesPerSecond = votersOnlyLogBytesPerSecond
	}
	l.limits = limits
	l.bytesPerSecond = float64(cmp.Or(limits.MaxLogBytesPerSecond, bytesPerSecond))
	l.keysPerSecond = float64(cmp.Or(limits.MaxKeysPerSecond, defaultKeysPerSecond))
}

// GetLimits returns the argument of SetLimits.
func (l *Limiter) GetLimits() Limits { return l.limits }

// GetAccount returns the account of a token.
func (l *Limiter) GetAccount(tokenName string) *Account {
	if l.accounts[tokenName] == nil {
		l.accounts[tokenName] = &Account{}
	}
	return l.accounts[tokenName]
}

// Update takes the current report of each sender, and the time that a block would get now.
func (l *Limiter) Update(blockTime time.Duration, reports []lag.Report) {
	elapsed := blockTime - l.updatedAt
	l.updatedAt = blockTime
	l.writeRate.update(elapsed)
	l.backgroundRate.update(elapsed)
	var lightDuration time.Duration
	if l.isLogLight() {
		lightDuration = elapsed
	}
	l.fleet.readReports(blockTime, lightDuration, reports)
	l.window.update(blockTime, elapsed, &l.fleet)
	l.capacity.update(blockTime, elapsed, &l.fleet)
}

// isLogLight requires a light rate both of the unconfirmed log and of the last seconds. The first shows at once that an
// idle log has become busy, and the second covers the end of a burst, while a replica still works it off.
func (l *Limiter) isLogLight() bool {
	unconfirmedRate := float64(l.window.unconfirmed) / float64(l.updatedAt-l.fleet.confirmedTime)
	return max(unconfirmedRate, l.writeRate.mean+l.backgroundRate.mean) < lightRate &&
		l.writeRate.mean < lightWriteRate
}

// State describes a Limiter to an operator.
type State struct {
	// WriteLimit and StagingLimit are the rates that the window and the fixed limits now allow, in multiples of the
	// rated load of the default guaranteed rate.
	WriteLimit, StagingLimit float64
	// SlowestReplica has the longest QueueDelay. It is empty while no replica reports.
	SlowestReplica string
	QueueDelay     time.Duration
	// The sequencer has staged StagedSize of the StagingSize bytes of its large transactions.
	StagedSize, StagingSize int
}

// IsLimiting reports whether the queue of SlowestReplica is holding up the window.
func (s State) IsLimiting() bool { return s.QueueDelay > maxQueueDelay }

// GetState returns the result of the last Update.
func (l *Limiter) GetState() State {
	state := State{SlowestReplica: l.fleet.slowestReplica, QueueDelay: l.fleet.queueDelay}
	rate := BaseWriteLimit
	if state.SlowestReplica != "" {
		rate = max(float64(l.window.getSize())/float64(l.fleet.pathDelay+l.fleet.queueDelay+UpdateInterval), 1)
	}
	scale := getByteScale(l.limits.GuaranteedRate)
	state.WriteLimit = min(rate*scale, l.bytesPerSecond/RatedLogBytesPerSecond)
	state.StagingLimit = min(state.WriteLimit, l.getPace()*scale)
	return state
}

// GetBlockInterval returns the least time between two blocks that are not full. A few sites
// also get long blocks if that adds little to a write's latency, or if one of them lags. A site
// that is short of CPU up to doubles the interval; see journal/block-interval.md.
func (l *Limiter) GetBlockInterval() time.Duration {
	if l.limits.SiteCount == 0 {
		return minBlockInterval
	}
	rosterInterval := MaxBlockInterval * time.Duration(l.limits.SiteCount) / LargeFleetSiteCount
	interval := min(max(minBlockInterval, rosterInterval, l.commitLatency/3), MaxBlockInterval)
	if l.fleet.queueDelay > maxQueueDelay {
		interval = MaxBlockInterval
	}
	return time.Duration(float64(interval) * (1 + l.fleet.getCPUShortage()))
}

// RecordCommit takes the time from closing a block to applying it. The estimate follows a decrease at
// once, because a stall of a disk only adds latency.
func (l *Limiter) RecordCommit(latency time.Duration) {
	const smoothingDivisor = 32
	l.commitLatency = min(latency, l.commitLatency+(latency-l.commitLatency)/smoothingDivisor)
}

// AddUsage records a part of the open block. account is nil for the cluster's own maintenance.
func (l *Limiter) AddUsage(account *Account, size int, ops []kv.Op) {
	if account = cmp.Or(account, &l.maintenance); account.size == 0 {
		l.chargedAccounts = append(l.chargedAccounts, account)
	}
	account.size += size
	for i := range ops {
		account.keyCount += WeighOp(&ops[i])
	}
}

// TakeUsages returns the recorded usages of the open block, which the caller is closing.
func (l *Limiter) TakeUsages() []Usage {
	usages := make([]Usage, len(l.chargedAccounts))
	for i, account := range l.chargedAccounts {
		usages[i] = Usage{
			account: account, size: account.size, keyCount: account.keyCount, changeSize: account.changeSize,
		}
		account.size, account.keyCount, account.changeSize = 0, 0, 0
	}
	if attached := l.openAttachments; attached.CompressedSize > 0 {
		usages = append(usages, Usage{
			account: &l.attachments.Account, size: attached.Size, keyCount: attached.KeyCount,
			attachedSize: attached.CompressedSize,
		})
	}
	l.chargedAccounts, l.openAttachments = l.chargedAccounts[:0], AttachmentSize{}
	return usages
}

// ChargeBlock charges the result of TakeUsages, now that the block's compressed size is known. That
// excludes its attachments.
func (l *Limiter) ChargeBlock(now, blockTime time.Duration, usages []Usage, compressedSize int) {
	var size, keyCount, attachedSize, writeSize int
	for _, used := range usages {
		keyCount, attachedSize = keyCount+used.keyCount, attachedSize+used.attachedSize
		if used.attachedSize == 0 {
			size += used.size
		}
	}
	var blockCost time.Duration
	for _, used := range usages {
		if used.attachedSize > 0 {
			blockCost += l.chargeAttachments(now, blockTime, used)
			continue
		}
		compressedShare := float64(compressedSize) * float64(used.size) / float64(max(size, 1))
		fixedSeconds := l.getFixedSeconds(compressedShare, used.keyCount)
		var cost time.Duration
		if l.limits.SiteCount > 0 {
			cost = computeCost(l.limits.GuaranteedRate, compressedShare, used.size, used.keyCount)
			l.window.addCharge(charge{blockTime, used.account, cost})
		}
		blockCost += cost
		switch used.account {
		case &l.staging.Account:
			l.chargeBackground(now, &l.staging, fixedSeconds, cost)
			addBoundedDebt(&l.guaranteedStaging, now, l.getFragmentInterval(), cost.Seconds()/guaranteedLogRate)
			l.staging.recordDensity(used, compressedShare)
		case &l.expiry.Account:
			l.chargeBackground(now, &l.expiry, fixedSeconds, cost)
			load := Load{ChangeCount: used.keyCount, ChangeSize: used.size}
			addBoundedDebt(&l.guaranteedExpiry, now, l.getFragmentInterval(),
				load.getTotalSeconds(l.limits.GuaranteedRate))
			l.expiry.recordDensity(used, compressedShare)
		default:
			l.writeRate.cost, writeSize = l.writeRate.cost+cost, writeSize+used.size
			if used.changeSize > 0 {
				// The bound keeps the records of one tiny write from making the next large one expensive.
				changeSize := max(used.changeSize, used.size/(1+freeVersionFactor))
				used.account.costPerChangeByte = cost.Seconds() / float64(changeSize)
			}
			addDebt(&used.account.fixed, now, fixedSeconds/tokenShare)
			addBoundedDebt(&used.account.lightUse, now, fixedBurst, fixedSeconds/lightShare)
			addBoundedDebt(&used.account.pace, now, paceBurst, cost.Seconds()/l.window.getPace(&l.fleet))
		}
	}
	fixedSeconds := l.getFixedSeconds(float64(compressedSize+attachedSize), keyCount)
	l.capacity.addBlock(blockCost, writeSize, writeSize == size && attachedSize == 0)
	addDebt(&l.total.fixed, now, fixedSeconds)
	l.chargeLink(now, compressedSize)
	addBoundedDebt(&l.fill.fixed, now, fixedBurst+l.BackgroundBurst, fixedSeconds)
	addBoundedDebt(&l.fill.guaranteedLog, now, fixedBurst, blockCost.Seconds()/guaranteedLogRate)
}

func (l *Limiter) getFixedSeconds(compressedSize float64, keyCount int) float64 {
	return max(compressedSize/l.bytesPerSecond, float64(keyCount)/l.keysPerSecond)
}
