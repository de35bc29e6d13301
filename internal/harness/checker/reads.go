package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// FreshnessBound is the time in which a connected node must reflect a commit.
const FreshnessBound = 3 * time.Second

func (r *Read) describe() string {
	description := fmt.Sprintf("%s read of %q %s with index %d", r.Protocol, r.Prefix+strings.Join(r.Keys, ","),
		r.Call.describe(), r.Index)
	if r.Site != "" {
		description += " for site " + r.Site
	}
	return description
}

func (a *analysis) checkRead(read *Read) {
	a.checkErrorCode(read.Protocol, "reads", read.Call)
	a.checkReadScope(read)
	isConnected := slices.ContainsFunc(a.Connected, func(period Period) bool {
		return period.Node == read.Node && period.Start+FreshnessBound <= read.Start && read.End <= period.End
	})
	if read.ErrorCode != "" {
		if isConnected && !a.isErrorAllowed(read) {
			a.addViolation(Freshness, "%s failed on a connected node: %s: %s", read.describe(), read.ErrorCode,
				read.ErrorMessage)
		}
		return
	}
	a.checkKeys(read)
	claims := a.model.listClaims(read)
	if !a.checkContent(read, claims) && read.Index == 0 {
		return
	}
	requireIndex := func(check Check, index uint64, reason string) {
		a.Counts["reads checked for "+string(check)]++
		if read.Index < index && (read.Index != 0 || !a.model.hasStateFrom(claims, index)) {
			a.addViolation(check, "%s is older than index %d, %s", read.describe(), index, reason)
		}
	}
	if read.MinIndex != 0 {
		requireIndex(MinIndex, read.MinIndex, "its min_index")
		a.checkLostIndex(read)
	}
	if read.Linearizable {
		requireIndex(RealTimeOrder, a.timeline.getIndexBefore(read.Start),
			"which committed before this linearizable read")
	}
	if bound, isKnown := a.getStalenessBound(read); isKnown {
		// Two hosts' monotonic clocks may each be slewed by 0.05%.
		requireIndex(Staleness, a.timeline.getIndexBefore(read.Start-bound-bound/1000),
			"which committed earlier than its staleness of "+bound.String()+" allows")
	}
	if isConnected && read.ExactIndex == 0 {
		requireIndex(Freshness, a.timeline.getIndexBefore(read.Start-FreshnessBound),
			"which committed more than "+FreshnessBound.String()+" before")
	}
}

// isErrorAllowed reports whether a node that keeps the freshness promise may fail read as it did.
func (a *analysis) isErrorAllowed(read *Read) bool {
	requiredIndex := max(read.MinIndex, read.ExactIndex)
	switch read.ErrorCode {
	case "no_quorum", "no_response":
		// A connected node need not reach the leader. checkAvailability bounds these failures.
		return read.NeedsLeader
	case "too_stale":
		return 0 < read.MaxStaleness && read.MaxStaleness < FreshnessBound
	case CodeNotStored:
		return true // checkReadScope judges it.
	case "compacted":
		return read.ExactIndex != 0
	case "history_mismatch":
		return slices.ContainsFunc(a.Restores, func(restore Restore) bool {
			return restore.hasLostIndex(requiredIndex)
		})
	case "index_not_reached":
		// A linearizable read waits for the leader's newest index.
		return read.Linearizable || requiredIndex > a.timeline.getIndexBefore(read.Start-FreshnessBound)
	default:
		return false
	}
}

// getStalenessBound returns the staleness that a successful read stated or implied.
func (a *analysis) getStalenessBound(read *Read) (time.Duration, bool) {
	if read.Staleness == nil {
		return read.MaxStaleness, read.MaxStaleness != 0
	}
	if read.MaxStaleness != 0 && *read.Staleness > read.MaxStaleness {
		a.addViolation(Staleness, "%s has staleness %s, expected at most its max_staleness of %s", read.describe(),
			*read.Staleness, read.MaxStaleness)
	}
	return *read.Staleness, true
}

func (a *analysis) checkLostIndex(read *Read) {
	for _, restore := range a.Restores {
		if restore.hasLostIndex(read.MinIndex) && read.Index >= restore.FirstIndex {
			a.addViolation(MinIndex, "%s accepted min_index %d, which a restore lost", read.describe(), read.MinIndex)
		}
	}
}

// checkKeys requires items to be those asked for and, in a scan, to ascend.
func (a *analysis) checkKeys(read *Read) {
	for i, item := range read.Items {
		isValid := slices.Contains(read.Keys, item.Key)
		if len(read.Keys) == 0 {
			isValid = strings.HasPrefix(item.Key, read.Prefix) && (i == 0 || read.Items[i-1].Key < item.Key)
		}
		if !isValid || item.Value == "" {
			a.addViolation(Protocol, "%s: item %d (%s) is empty, out of order or not asked for", read.describe(), i,
				item.Key)
			return
		}
	}
}

// checkContent reports whether the read equals the model at its index or, without one, at any.
func (a *analysis) checkContent(read *Read, claims []Item) bool {
	if read.ExactIndex != 0 && read.Index != read.ExactIndex {
		a.addViolation(ReadAtIndex, "%s, expected index %d", read.describe(), read.ExactIndex)
	}
	if read.Index != 0 {
		offset := slices.IndexFunc(claims, func(claim Item) bool {
			return !a.model.getVersion(claim.Key, read.Index).matchesItem(claim)
		})
		if offset < 0 {
			return true
		}
		actual, expected := claims[offset], a.model.getVersion(claims[offset].Key, read.Index)
		a.addViolation(ReadAtIndex, "%s has %s = %q (mod_index %d), expected %q (mod_index %d)",
			read.describe(), actual.Key, actual.Value, actual.ModIndex, expected.value, expected.modIndex)
	}
	if !a.model.hasStateFrom(claims, 0) {
		a.addViolation(Atomicity, "%s equals the state after no whole transaction", read.describe())
		return false
	}
	return read.Index == 0
}

// checkFinalReads requires every node to end with every committed write, and with equal contents.
func (a *analysis) checkFinalReads() {
	type state struct {
		prefix string
		index  uint64
	}
	readsByState := map[state]*Read{}
	for _, read := range a.Reads {
		if !read.IsFinal {
			continue
		}
		if read.ErrorCode != "" {
			a.addViolation(Convergence, "the final state of %s could not be read: %s: %s", read.Node, read.ErrorCode,
				read.ErrorMessage)
			continue
		}
		a.Counts["final states compared"]++
		key := state{read.Prefix, read.Index}
		if other := readsByState[key]; other != nil && !slices.Equal(other.Items, read.Items) {
			a.addViolation(Convergence, "%s and %s differ at index %d", other.Node, read.Node, read.Index)
		}
		readsByState[key] = read
		a.checkDurability(read)
	}
	a.checkCoverage(len(readsByState))
}

// checkCoverage rejects a history that passes only because too little succeeded.
func (a *analysis) checkCoverage(finalStateCount int) {
	if finalStateCount == 0 || len(a.log) == 0 {
		a.addViolation(Coverage, "the history has %d commits and %d final states, expected at least 1 of each",
			len(a.log), finalStateCount)
	}
	type endpoint struct{ node, protocol string }
	hasAnswered := map[endpoint]bool{}
	for _, read := range a.Reads {
		key := endpoint{read.Node, read.Protocol}
		hasAnswered[key] = hasAnswered[key] || read.ErrorCode == ""
	}
	for key, isCovered := range hasAnswered {
		if !isCovered {
			a.addViolation(Coverage, "no %s read succeeded at %s", key.protocol, key.node)
		}
	}
}

func (a *analysis) checkDurability(final *Read) {
	index := max(final.Index, a.timeline.getIndexBefore(final.Start))
	for _, claim := range a.model.listClaims(final) {
		if expected := a.model.getVersion(claim.Key, index); claim.ModIndex < expected.modIndex {
			if acknowledged := a.log[expected.modIndex].FindAttempt(Committed); acknowledged != nil {
				a.addViolation(Durability, "the final state of %s lacks the write of %s at index %d, acknowledged %s",
					final.Node, claim.Key, expected.modIndex, acknowledged.describe())
			}
		}
	}
}
