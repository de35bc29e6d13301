package report

// verifyRun adds up the hosts' own checks and makes those that need the history.
func (v *Verification) verifyRun(h *history, nodes []*node) {
	v.verifyIndexes(h)
	for _, node := range nodes {
		checks := node.observed.Checks
		v.ValueCount += checks.ValueCount
		v.MinIndexCount += checks.MinIndexCount
		v.RuleSetCount += checks.RuleSetCount
		v.RefusalCount += checks.RefusalCount
		v.WrongAnswers.Merge(node.Name, checks.WrongAnswers)
		v.Failures.Merge(node.Name, node.observed.Failures)
		v.verifySamples(h, node)
	}
	v.verifyFinalStates(h, nodes)
}

// verifyIndexes finds lost and repeated writes, even those that a later write
// covers: a lost write's index is given to another, and a repeated one leaves an
// index that no acknowledgement names.
func (v *Verification) verifyIndexes(h *history) {
	var unnamedCount uint64
	for rank := 1; rank < len(h.committed); rank++ {
		previous, current := h.committed[rank-1], h.committed[rank]
		if previous.Index == current.Index {
			v.WrongAnswers.Addf("transactions %d and %d were both acknowledged at index %d", previous.Version,
				current.Version, current.Index)
			continue
		}
		gap := current.Index - previous.Index - 1
		if h.overlapsOperation(previous.ScheduledAt, current.getAcknowledgementTime()) {
			v.OperationIndexCount += gap
		} else {
			unnamedCount += gap
		}
		if h.firstAcknowledgements[rank] < previous.ScheduledAt {
			v.WrongAnswers.Addf("transaction %d got index %d after a higher index had been acknowledged",
				previous.Version, previous.Index)
		}
	}
	unacknowledgedCount := uint64(len(h.transactions) - len(h.committed))
	if unacknowledgedCount > 0 {
		v.Failures.Addf("%d transactions were never acknowledged, so final states are compared only with each other",
			unacknowledgedCount)
	}
	if h.guarantees.ExactlyOnce && unnamedCount > unacknowledgedCount {
		v.WrongAnswers.Addf("%d indexes belong to no acknowledged transaction, expected at most %d", unnamedCount,
			unacknowledgedCount)
	}
}

func (v *Verification) verifySamples(h *history, node *node) {
	for _, sample := range node.observed.Samples {
		if h.uncertainKeys[sample.Key] {
			continue
		}
		v.SampleCount++
		expected := h.getState(sample.Key, sample.Index)
		if found := expected.valueSize > 0; sample.Found != found || found && sample.Version != expected.version {
			v.WrongAnswers.Addf("%s: key %s at index %d has found=%t and version %d, expected found=%t and version %d",
				node.Name, h.data.AppendKey(nil, sample.Key), sample.Index, sample.Found, sample.Version, found,
				expected.version)
		}
	}
}

func (v *Verification) verifyFinalStates(h *history, nodes []*node) {
	getExpectedState := findExpectedStates(h, nodes)
	for _, node := range nodes {
		final, expected := node.observed.Final, getExpectedState(node)
		switch {
		case node.observed.ScanUnsupported:
		case final == nil:
			v.MissingRecords.Addf("no final digest of %s", node.Name)
		case final.Digest == expected.Digest:
			v.EqualDigestCount++
		case final.Index < expected.Index:
			v.Failures.Addf("%s ended at index %d, expected %d", node.Name, final.Index, expected.Index)
		default:
			v.WrongAnswers.Addf("%s: the final state is %+v, expected %+v", node.Name, *final, expected)
		}
	}
}
