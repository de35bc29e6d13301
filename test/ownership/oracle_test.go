package ownership

import (
	"iter"
	"slices"
	"time"
)

const (
	// maxTTLDelay is how far the cluster's elapsed time may fall behind during a ttl, through elections and load.
	maxTTLDelay = 20 * time.Second
	// wallTimeMargin is the precision of the cluster's wall time, by docs/guarantees.md.
	wallTimeMargin = time.Second
)

// valueID identifies one write of an expiring value.
type valueID struct {
	key    string
	writer int
}

type inputQuestion struct {
	prefix       string
	versionIndex uint64
}

// hiddenQuestion asks whether a hidden value had ended when a command saw the state at index.
type hiddenQuestion struct {
	valueID
	index uint64
}

// timeBounds says when a command was evaluated.
type timeBounds struct {
	// earliest and latest are by the test's monotonic clock.
	earliest, latest time.Time
	// earliestWall and latestWall are by the cluster's wall time.
	earliestWall, latestWall time.Time
}

// getTimeBounds returns the bounds of an evaluation that followed startIndex, and preceded any commit after endIndex.
func (r *record) getTimeBounds(startIndex, endIndex uint64) (bounds timeBounds) {
	bounds.latest = time.Now()
	for _, executed := range r.executions {
		if executed.startIndex <= startIndex && executed.startTime.After(bounds.earliest) {
			bounds.earliest = executed.startTime
		}
		if executed.endIndex >= endIndex && executed.endTime.Before(bounds.latest) {
			bounds.latest = executed.endTime
		}
	}
	// Wall time can step either way, so every timestamp from the one before the interval to the one after it counts.
	var wallTimes []time.Time
	for startIndex > 0 && r.commits[startIndex].wallTime.IsZero() {
		startIndex--
	}
	for index := startIndex; index < uint64(len(r.commits)); index++ {
		if wallTime := r.commits[index].wallTime; !wallTime.IsZero() {
			if wallTimes = append(wallTimes, wallTime); index > endIndex {
				break
			}
		}
	}
	bounds.earliestWall = slices.MinFunc(wallTimes, time.Time.Compare).Add(-wallTimeMargin)
	bounds.latestWall = slices.MaxFunc(wallTimes, time.Time.Compare).Add(wallTimeMargin)
	return bounds
}

// searchingOracle answers from the clocks where they are conclusive, and otherwise from a list of decisions.
type searchingOracle struct {
	checker *rootChecker
	bounds  timeBounds
	// index is that of the state that the command sees.
	index uint64
	// isExpiry allows a value to outlive its deadline, because expiry may come late.
	isExpiry bool

	decisions     []bool
	decisionCount int
	answers       map[valueID]bool
}

func (o *searchingOracle) choose() bool {
	if o.decisionCount == len(o.decisions) {
		o.decisions = append(o.decisions, false)
	}
	o.decisionCount++
	return o.decisions[o.decisionCount-1]
}

// hasKeptInput cannot be settled at the commit that asks, because no key shows whether a version is a repeat.
// checkRoot therefore tries each answer for the whole replay.
func (o *searchingOracle) hasKeptInput(prefix string, versionIndex uint64) bool {
	question := inputQuestion{prefix, versionIndex}
	if !slices.Contains(o.checker.inputQuestions, question) {
		o.checker.inputQuestions = append(o.checker.inputQuestions, question)
	}
	return !o.checker.lostInputs[question]
}

func (o *searchingOracle) hasDeadlinePassed(key string, expiring value) bool {
	id := valueID{key, expiring.Writer}
	if answer, isKnown := o.answers[id]; isKnown {
		return answer
	}
	deadline := time.UnixMicro(expiring.ExpiresAt)
	mayHavePassed, mustHavePassed := deadline.Before(o.bounds.latestWall), deadline.Before(o.bounds.earliestWall)
	if writer := o.checker.executions[expiring.Writer]; expiring.TTL != 0 {
		mayHavePassed = writer.startTime.Add(expiring.TTL).Before(o.bounds.latest)
		mustHavePassed = writer.endTime.Add(expiring.TTL + maxTTLDelay).Before(o.bounds.earliest)
	} else if !mayHavePassed {
		mayHavePassed = o.mayHaveExpiredBeforeStep(key, expiring)
	}
	expiryIndex, hasExpired := o.checker.expiryIndexes[id]
	o.answers[id] = hasExpired && expiryIndex <= o.index || mustHavePassed && !o.isExpiry ||
		mayHavePassed && (o.hasHiddenValueEnded(key, expiring) || o.choose())
	return o.answers[id]
}

// hasHiddenValueEnded returns checkRoot's answer if expiring is a hidden value of key, and records the question.
func (o *searchingOracle) hasHiddenValueEnded(key string, expiring value) bool {
	c, current := o.checker, o.checker.state.getStateAt(o.index).keys[key]
	isStored := current.Temporary == expiring || current.Entry == expiring
	if o.isExpiry || !isStored || current.getVisible() == expiring {
		return false
	}
	id := valueID{key, expiring.Writer}
	isSameValue := func(earlier hiddenQuestion) bool { return earlier.valueID == id }
	c.hiddenQuestions = append(slices.DeleteFunc(c.hiddenQuestions, isSameValue), hiddenQuestion{id, o.index})
	endIndex, hasEnded := c.endedHiddenValues[id]
	return hasEnded && endIndex <= o.index
}

// mayHaveExpiredBeforeStep reports whether key no longer has expiring, and an earlier commit's wall time had passed its
// expires_at. "Nothing brings an expired value back", so a backward step of wall time need not make it restorable.
func (o *searchingOracle) mayHaveExpiredBeforeStep(key string, expiring value) bool {
	current := o.checker.state.getStateAt(o.index).keys[key]
	writeIndex := o.checker.executions[expiring.Writer].startIndex
	if current.Entry == expiring || current.Temporary == expiring || writeIndex >= o.index {
		return false
	}
	return slices.ContainsFunc(o.checker.commits[writeIndex+1:o.index+1], func(earlier commit) bool {
		return time.UnixMicro(expiring.ExpiresAt).Before(earlier.wallTime.Add(wallTimeMargin))
	})
}

// listPredictions yields the prediction of c for each combination of the decisions that the clocks leave open.
func (o searchingOracle) listPredictions(before *state, c *command, commitIndex uint64) iter.Seq[prediction] {
	return func(yield func(prediction) bool) {
		for {
			o.decisionCount, o.answers = 0, map[valueID]bool{}
			if !yield(predictCommand(before, c, commitIndex, &o)) {
				return
			}
			for len(o.decisions) > 0 && o.decisions[len(o.decisions)-1] {
				o.decisions = o.decisions[:len(o.decisions)-1]
			}
			if len(o.decisions) == 0 {
				return
			}
			o.decisions[len(o.decisions)-1] = true
		}
	}
}
