package admission

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// tokenShare is the part of each limit that one token can take. tokenWeight gives it that part of the window.
	tokenShare, tokenWeight = 0.9, 9
	// Writes may run this far ahead of the fixed limits and of the guaranteed rate, which covers
	// those that queue during an election.
	fixedBurst, guaranteedBurst = 500 * time.Millisecond, 750 * time.Millisecond
	// paceBurst is how far a token may run ahead of the pace of the window.
	paceBurst = 100 * time.Millisecond
	// adminBurstShare lets an administrator correct an overload.
	adminBurstShare = 1.5
	// A token that takes less than lightShare of the fixed limits may use lightBurstShare of their burst. A flood and
	// the reserve of staging together exceed those limits, so the common burst stays used up while both last.
	lightShare, lightBurstShare = 0.1, 2
	// resumedBurstShare keeps the writes that have waited for a lock from getting a new write refused.
	resumedBurstShare = 0.5
	// A token counts as flooding for floodDuration after a refusal, which covers the pauses of clients and forwarders.
	floodDuration = 3 * time.Second
	// floodRecheckInterval is the least time for which a token that stays refused pays for its log.
	floodRecheckInterval = 10 * time.Second
	// A steady load runs at most floodBurst ahead of the guaranteed rate when a host stalls.
	floodBurst = guaranteedBurst / 3
	// A recheck allows less, so that it finds a flood of 1.2 times the guaranteed rate while the sites are fresh.
	// If it mistakes a steady load for one, the next recheck corrects that.
	recheckedBurst = floodBurst / 5
	// writeRateBurst is how far a token may run ahead of its own WriteRate.
	writeRateBurst = time.Second
)

// Permit names the rule by which a write may be sequenced.
type Permit uint8

// The permits. The caller passes a write to ChargeWrite once it is sequenced, and not before, because a write
// that waits for a lock needs another permit.
const (
	PermitNone Permit = iota
	PermitWindow
	PermitGuaranteed
)

// getWriteTimes returns when the fixed limits and the guaranteed rate next allow a write of account. It may use
// tokenBurstShare of each burst, and all writes together totalBurstShare.
func (l *Limiter) getWriteTimes(
	account *Account, tokenBurstShare, totalBurstShare float64,
) (fixedTime, guaranteedTime time.Duration) {
	getOpenTime := func(ofToken, ofTotal bucket, burst time.Duration) time.Duration {
		return max(ofToken-time.Duration(tokenBurstShare*float64(burst)),
			ofTotal-time.Duration(totalBurstShare*float64(burst)))
	}
	return getOpenTime(account.fixed, l.total.fixed-l.BackgroundBurst, fixedBurst),
		getOpenTime(max(account.guaranteedKeys, account.guaranteedBytes),
			max(l.total.guaranteedKeys, l.total.guaranteedBytes), guaranteedBurst)
}

func (l *Limiter) hasWindowRoom(now time.Duration, account *Account) bool {
	return l.limits.SiteCount == 0 || l.window.getRoom(account, tokenWeight) > 0 && account.pace <= now+paceBurst
}

// AdmitWrite admits a write of token, whose account that is, or refuses it with errcode.Overloaded.
// keyCount is what it takes of the token's own WriteRate.
func (l *Limiter) AdmitWrite(now time.Duration, account *Account, token *system.Token, keyCount int) (Permit, error) {
	totalBurstShare := 1.0
	if token.Admin {
		totalBurstShare = adminBurstShare
	}
	fixedTime, guaranteedTime := l.getWriteTimes(account, 1, totalBurstShare)
	if account.lightUse <= now {
		fixedTime, _ = l.getWriteTimes(account, 1, lightBurstShare)
	}
	permit := PermitWindow
	switch {
	case fixedTime > now:
		return PermitNone, errcode.New(errcode.Overloaded,
			"writes exceed the cluster's limit of %.0f log bytes/s or %.0f keys/s; retry later", l.bytesPerSecond,
			l.keysPerSecond)
	case l.hasWindowRoom(now, account):
		l.recheckFlood(now, account)
	case guaranteedTime <= now:
		permit = PermitGuaranteed
	case l.fleet.slowestReplica == "":
		return PermitNone, errcode.New(errcode.Overloaded,
			"writes exceed the limit that applies while no site reports its lag; retry later")
	default:
		if now >= account.floodingUntil {
			account.floodRecheckTime = now + floodRecheckInterval
		}
		account.floodingUntil, l.total.floodingUntil = now+floodDuration, now+floodDuration
		return PermitNone, errcode.New(errcode.Overloaded,
			"writes exceed the rate at which the sites apply them; `epilog status` names the slowest; retry later")
	}
	if token.WriteRate > 0 {
		if !token.IsPrevious && !token.CreatedAt.Equal(account.writeRateTokenCreatedAt) {
			account.writeRate, account.writeRateTokenCreatedAt = now, token.CreatedAt
		}
		if account.writeRate-now >= writeRateBurst {
			return PermitNone, errcode.New(errcode.Overloaded,
				"token %q exceeds its write rate of %d keys/s; retry later", token.Name, token.WriteRate)
		}
		account.ChargeWriteRate(now, token, keyCount)
	}
	return permit, nil
}

// recheckFlood lets a flooding token pay for its requests alone again. The caller has seen that the sites are current.
//
// The price of the log causes refusals by itself, and each refusal renews it. So one burst would leave a steady load
// refused for as long as it lasts. The leader cannot tell that load from a flood, since forwarders drop what it would
// refuse, except by accepting it. A real flood is then found again by isFlooding.
//
// All flooding tokens are rechecked together. Otherwise the price that the others still pay would get each refused.
func (l *Limiter) recheckFlood(now time.Duration, account *Account) {
	if now >= account.floodingUntil || now < account.floodRecheckTime {
		return
	}
	for _, a := range l.accounts {
		if now < a.floodingUntil {
			a.floodingUntil, a.guaranteedBytes, a.recheckEndTime = now, a.requestBytes, now+floodDuration
		}
	}
	l.total.guaranteedBytes = min(l.total.guaranteedBytes, l.requestedBytes)
}

// ChargeWriteRate charges the WriteRate of token, whose account a is.
func (a *Account) ChargeWriteRate(now time.Duration, token *system.Token, keyCount int) {
	if token.WriteRate > 0 {
		addDebt(&a.writeRate, now, float64(keyCount)/float64(token.WriteRate))
	}
}

// GetResumeTime returns when to proceed with an admitted write of account that has waited for a lock, and
// its new permit. If that time is after now, the caller asks again then.
func (l *Limiter) GetResumeTime(now time.Duration, account *Account) (time.Duration, Permit) {
	fixedTime, guaranteedTime := l.getWriteTimes(account, resumedBurstShare, resumedBurstShare)
	if l.hasWindowRoom(now, account) {
		return fixedTime, PermitWindow
	}
	return max(fixedTime, min(guaranteedTime, now+UpdateInterval)), PermitGuaranteed
}

// ChargeWrite charges a write to the guaranteed rate, if it has needed that. When one token takes all of that
// rate, the rest of tokenShare is left to the others.
//
// During a flood, a write that the window has admitted uses up the burst, but causes no debt beyond that.
// Otherwise the flood could add a whole burst to a full window, which is more than a replica applies in time.
func (l *Limiter) ChargeWrite(now time.Duration, account *Account, permit Permit, load Load) {
	maxDebt := time.Duration(math.MaxInt32) * time.Second
	if permit != PermitGuaranteed {
		if l.window.unconfirmed <= initialWindow && l.writeRate.mean <= guaranteedLogRate {
			return
		}
		maxDebt = guaranteedBurst
	}
	charge := func(debtor *bucket, seconds float64, maxDebt time.Duration) {
		*debtor = max(*debtor, now+min(max(*debtor-now, 0)+convertSeconds(seconds), maxDebt))
	}
	keySeconds, requestSeconds := load.getSeconds(l.limits.GuaranteedRate)
	byteSeconds := max(requestSeconds, l.getFloodSeconds(now, account, load))
	charge(&account.guaranteedKeys, keySeconds, maxDebt)
	charge(&account.requestBytes, requestSeconds, maxDebt)
	charge(&account.guaranteedBytes, byteSeconds, maxDebt)
	charge(&l.requestedKeys, keySeconds, guaranteedBurst)
	charge(&l.requestedBytes, requestSeconds, guaranteedBurst)
	// The other tokens keep a fifth of the burst.
	charge(&l.total.guaranteedKeys, keySeconds*tokenShare, maxDebt/5*4)
	charge(&l.total.guaranteedBytes, byteSeconds*tokenShare, maxDebt/5*4)
}

// getFloodSeconds returns what a write of account takes of the guaranteed rate by its log, or 0 outside a flood.
//
// That rate counts requests, so values that do not compress make four times the log that the narrowest link carries.
// A load within the rate is accepted even so. A flood is refused in part anyway, and must not cost a site its
// freshness. So a flooding token pays for the log that its writes make, unless waiting would help no site.
func (l *Limiter) getFloodSeconds(now time.Duration, account *Account, load Load) float64 {
	if !l.isFlooding(now, account) || l.fleet.hasFixedLag {
		return 0
	}
	return float64(load.ChangeSize) * account.costPerChangeByte / guaranteedLogRate
}

// isFlooding reports whether account has been refused, or is about to be. The whole burst of values that do not
// compress is 3.4 s of cost, so waiting for the first refusal would be too late for a site that is still fresh.
// Tokens can also exceed the rate only together, and then each of them counts as flooding.
func (l *Limiter) isFlooding(now time.Duration, account *Account) bool {
	burst := floodBurst
	if now < account.recheckEndTime {
		burst = recheckedBurst
	}
	isAheadOfRate := max(account.guaranteedKeys, account.guaranteedBytes, l.requestedKeys, l.requestedBytes) > now+burst
	endangersSite := l.window.unconfirmed > maxWindow && l.fleet.queueDelay < maxWindow
	return now < account.floodingUntil || isAheadOfRate && endangersSite
}

// RecordUnstaged takes the load of a transaction that is sequenced without staging, whatever its permit. Staging
// gets what those leave of the guaranteed rate, so it never causes their refusal.
func (l *Limiter) RecordUnstaged(now time.Duration, account *Account, load Load) {
	l.chargeFill(now, load, 1)
	account.changeSize += load.ChangeSize
	if size := load.getExcessVersionSize(l.limits.GuaranteedRate); size > 0 && !l.hasWindowRoom(now, account) {
		l.ChargeWrite(now, account, PermitGuaranteed, Load{ChangeSize: size})
	}
}
