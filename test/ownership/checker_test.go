package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// rootChecker replays the commits of one root in the model.
type rootChecker struct {
	*record
	root       string
	executions map[int]*execution
	state      *state
	// expiryIndexes holds the commit at which each value expired.
	expiryIndexes map[valueID]uint64
	// deadlines holds the end of each ttl as the cluster first showed it. It must never change.
	deadlines map[valueID]int64
	coverage  map[rule]int
	// inputQuestions holds the calls of hasKeptInput in order, and lostInputs those that are answered with false.
	inputQuestions []inputQuestion
	lostInputs     map[inputQuestion]bool
	// hiddenQuestions holds, in order, each time that the clocks left open whether a hidden value had ended.
	// endedHiddenValues holds the index from which checkRoot takes such a value as ended.
	hiddenQuestions   []hiddenQuestion
	endedHiddenValues map[valueID]uint64
	// replayedIndex is how far the last replay has matched.
	replayedIndex uint64
}

func newRootChecker(r *record, root string, coverage map[rule]int) *rootChecker {
	c := &rootChecker{
		record: r, root: root, executions: map[int]*execution{}, coverage: coverage,
		lostInputs: map[inputQuestion]bool{}, endedHiddenValues: map[valueID]uint64{},
	}
	for _, executed := range r.executions {
		if getRoot(executed.getSubject()) == root {
			c.executions[executed.ID] = executed
		}
	}
	return c
}

// verdict is the result of checkRecord.
type verdict struct {
	// mismatches has at most one error for each root.
	mismatches []error
	coverage   map[rule]int
	// versionCounts is by prefix.
	versionCounts map[string]int
}

// checkRecord compares r with the model.
func checkRecord(r *record) verdict {
	result := verdict{coverage: map[rule]int{}, versionCounts: map[string]int{}}
	roots := map[string]bool{}
	for _, executed := range r.executions {
		roots[getRoot(executed.getSubject())] = true
	}
	for _, root := range listKeys("", roots) {
		c := newRootChecker(r, root, result.coverage)
		if err := c.checkRoot(); err != nil {
			result.mismatches = append(result.mismatches, err)
		}
		for commit := range c.state.listCommitsAfter(0) {
			for _, prefix := range commit.versionedPrefixes {
				result.versionCounts[prefix]++
			}
		}
	}
	return result
}

// checkRoot replays the commits. After a mismatch, it tries the other answer to the recent questions that no key could
// settle: whether a hidden value had ended, and whether the last input in question was lost.
func (c *rootChecker) checkRoot() error {
	for {
		err := c.replayCommits()
		if err == nil {
			return nil
		}
		last := takeLast(c.inputQuestions, 1)
		if c.endHiddenValue() {
			continue
		}
		if len(last) == 0 || c.lostInputs[last[0]] {
			return err
		}
		c.lostInputs[last[0]] = true
	}
}

// endHiddenValue reports whether the replay gets further if one recent hidden value had ended, and then keeps that
// answer. "A hidden value ends without a commit", so only a later rollback shows whether a deletion has removed it.
func (c *rootChecker) endHiddenValue() bool {
	const maxQuestionCount = 8
	failedIndex, failedState := c.replayedIndex, c.state
	for _, question := range slices.Backward(takeLast(c.hiddenQuestions, maxQuestionCount)) {
		if _, isAnswered := c.endedHiddenValues[question.valueID]; isAnswered {
			continue
		}
		c.endedHiddenValues[question.valueID] = question.index
		if c.replayCommits() == nil || c.replayedIndex > failedIndex {
			return true
		}
		delete(c.endedHiddenValues, question.valueID)
	}
	c.state = failedState
	return false
}

func (c *rootChecker) replayCommits() error {
	c.state, c.inputQuestions, c.hiddenQuestions, c.replayedIndex = newState(), nil, nil, 0
	c.expiryIndexes, c.deadlines = map[valueID]uint64{}, map[valueID]int64{}
	isCommitted, executionsByEnd := map[int]bool{}, map[uint64][]*execution{}
	for _, id := range slices.Sorted(maps.Keys(c.executions)) {
		executed := c.executions[id]
		executionsByEnd[executed.endIndex] = append(executionsByEnd[executed.endIndex], executed)
	}
	for index := uint64(1); index < uint64(len(c.commits)); index++ {
		var err error
		switch executed := c.commits[index].execution; {
		case executed == nil:
			err = c.checkExpiry(index)
		case c.executions[executed.ID] == nil:
			err = c.compareKeys(c.state, index)
		case isCommitted[executed.ID]:
			err = fmt.Errorf("%s has committed twice", executed.command)
		default:
			isCommitted[executed.ID] = true
			err = c.checkCommit(executed, index)
		}
		for _, ended := range executionsByEnd[index] {
			if err == nil && !isCommitted[ended.ID] {
				err = c.checkUncommitted(ended)
			}
			if err == nil {
				err = c.checkHistories(ended)
			}
		}
		if err != nil {
			return fmt.Errorf("%sat index %d: %w", c.formatTrace(index), index, err)
		}
		c.replayedIndex = index
	}
	return nil
}

// findPrediction returns the first prediction that compare accepts, or else the first few different errors.
func (c *rootChecker) findPrediction(
	o searchingOracle, command *command, compare func(prediction) error,
) (prediction, error) {
	const maxErrorCount = 4
	var errs []error
	for predicted := range o.listPredictions(c.state.getStateAt(o.index), command, o.index+1) {
		err := compare(predicted)
		if err == nil {
			for _, covered := range predicted.coveredRules {
				c.coverage[covered]++
			}
			return predicted, nil
		}
		isKnown := slices.ContainsFunc(errs, func(other error) bool { return other.Error() == err.Error() })
		if !isKnown && len(errs) < maxErrorCount {
			errs = append(errs, err)
		}
	}
	return prediction{}, errors.Join(errs...)
}

func (c *rootChecker) checkExpiry(index uint64) error {
	if c.compareKeys(c.state, index) == nil {
		return nil
	}
	o := searchingOracle{checker: c, bounds: c.getTimeBounds(index-1, index), index: index - 1, isExpiry: true}
	predicted, err := c.findPrediction(o, &command{Kind: kindExpiry}, func(predicted prediction) error {
		return c.compareKeys(cmp.Or(predicted.after, c.state), index)
	})
	if err != nil {
		return fmt.Errorf("no command has this index, and no expiry explains it: %w", err)
	}
	c.state = predicted.after
	for _, w := range c.state.writes {
		for _, ended := range []value{w.old.Entry, w.old.Temporary} {
			if ended.exists() && ended != w.new.Entry && ended != w.new.Temporary {
				c.expiryIndexes[valueID{w.key, ended.Writer}] = index
			}
		}
	}
	return nil
}

func (c *rootChecker) createOracle(executed *execution, index uint64) searchingOracle {
	bounds := c.getTimeBounds(executed.startIndex, executed.endIndex)
	bounds.earliest, bounds.latest = executed.startTime, executed.endTime
	if executed.Kind == kindDiff {
		// diff commits nothing, and judges an expires_at by the clock of the host that it runs on.
		bounds.earliestWall = slices.MinFunc([]time.Time{bounds.earliestWall, executed.startTime}, time.Time.Compare)
		bounds.latestWall = slices.MaxFunc([]time.Time{bounds.latestWall, executed.endTime}, time.Time.Compare)
	}
	return searchingOracle{checker: c, bounds: bounds, index: index}
}

func (c *rootChecker) checkCommit(executed *execution, index uint64) error {
	o := c.createOracle(executed, index-1)
	compare := func(predicted prediction) error {
		if predicted.after == nil {
			return fmt.Errorf("it has committed %q, expected exit code %d and no commit",
				formatKeys(c.commits[index].keys[c.root]), predicted.exitCode)
		}
		if err := c.compareKeys(predicted.after, index); err != nil || executed.exitCode == exitOutcomeUnknown {
			return err
		}
		if err := compareResponse(executed, predicted); err != nil {
			return err
		}
		isIndexRight := executed.PrintedIndex == index && executed.startIndex < index && index <= executed.endIndex
		if !isIndexRight || executed.PreviousIndex >= index {
			return fmt.Errorf("it printed index %d and previous_index %d, and ran between the indexes %d and %d",
				executed.PrintedIndex, executed.PreviousIndex, executed.startIndex, executed.endIndex)
		}
		return nil
	}
	predicted, err := c.findPrediction(o, executed.command, compare)
	if err != nil {
		return fmt.Errorf("%s: %w", executed.command, err)
	}
	if executed.Kind == kindApply && executed.HasPrune {
		predicted = c.settleRepeat(o, executed.command, predicted, compare)
	}
	c.state = predicted.after
	for key, stored := range c.commits[index].keys[c.root] {
		if stored.Entry.ExpiresAt != 0 {
			c.deadlines[valueID{key, c.state.keys[key].Entry.Writer}] = stored.Entry.ExpiresAt
		}
		if stored.Temporary.ExpiresAt != 0 {
			c.deadlines[valueID{key, c.state.keys[key].Temporary.Writer}] = stored.Temporary.ExpiresAt
		}
	}
	return nil
}

// settleRepeat returns first, or another prediction that compare accepts and in which other versions are repeats.
// An apply with --prune is no repeat if it removes a temporary value, and "a hidden value ends without a commit", so
// only a later history shows whether it had ended. checkRoot tries both answers, as for hasKeptInput.
func (c *rootChecker) settleRepeat(
	o searchingOracle, command *command, first prediction, compare func(prediction) error,
) prediction {
	hasSameNewest := func(a, b ruleSet) bool { return a.getNewest().index == b.getNewest().index }
	for other := range o.listPredictions(c.state, command, o.index+1) {
		if compare(other) == nil && !maps.EqualFunc(first.after.ruleSets, other.after.ruleSets, hasSameNewest) {
			if o.hasKeptInput("", o.index+1) {
				return first
			}
			return other
		}
	}
	return first
}

// checkUncommitted looks for a state during the command at which the model gives the same response, without a commit.
func (c *rootChecker) checkUncommitted(executed *execution) error {
	if executed.exitCode == exitUnavailable || executed.exitCode == exitOutcomeUnknown {
		return nil
	}
	if executed.Kind == kindApply && executed.exitCode == exitConditionFailed && !executed.UsesHTTP {
		for commit := range c.state.getStateAt(executed.endIndex).listCommitsAfter(executed.startIndex) {
			isUnmark := commit.parent.isMarked(executed.Prefix) && !commit.isMarked(executed.Prefix)
			if isUnmark || slices.Contains(commit.versionedPrefixes, executed.Prefix) {
				return nil // "The rule set gets a version, or is unmarked, while the command runs."
			}
		}
	}
	evaluated, startIndex, endIndex := *executed.command, executed.startIndex, executed.endIndex
	if executed.Kind == kindDiff && executed.exitCode == 0 {
		startIndex, endIndex = executed.PrintedIndex, executed.PrintedIndex
		// diff reads the keys at that index, and checks the freezes in a later request.
		for later := range c.state.getStateAt(executed.endIndex).listCommitsAfter(startIndex) {
			evaluated.HasOverride = evaluated.HasOverride || len(later.frozen) < len(later.parent.frozen)
		}
	}
	var errs []error
	for before := c.state.getStateAt(endIndex); ; before = before.parent {
		index := max(before.index, startIndex)
		_, err := c.findPrediction(c.createOracle(executed, index), &evaluated, func(predicted prediction) error {
			if predicted.after != nil {
				return errors.New("expected a commit")
			}
			isPublication := executed.Kind == kindApply || executed.Kind == kindRollback
			if isPublication && executed.isCommitted && !executed.mayBeRetried {
				return errors.New("it has reported a commit")
			}
			return compareResponse(executed, predicted)
		})
		if err == nil {
			return nil
		}
		if errs = append(errs, fmt.Errorf("  at index %d: %w", index, err)); index == startIndex {
			return fmt.Errorf("%s committed nothing, with exit code %d and the output %q:\n%w", executed.command,
				executed.exitCode, executed.output, errors.Join(errs...))
		}
	}
}

func compareResponse(executed *execution, predicted prediction) error {
	switch {
	case executed.exitCode != predicted.exitCode:
		return fmt.Errorf("exit code %d, expected %d", executed.exitCode, predicted.exitCode)
	case executed.exitCode != 0 || executed.Kind == kindImport:
		return nil
	case executed.mayBeRetried && executed.counts == counts{} && executed.RestoredIndex == 0:
		return nil // The answer to a retry may lack the counts.
	case executed.counts != predicted.counts:
		return fmt.Errorf("counts %+v, expected %+v", executed.counts, predicted.counts)
	case executed.RestoredIndex != predicted.restoredIndex:
		return fmt.Errorf("restored_index %d, expected %d", executed.RestoredIndex, predicted.restoredIndex)
	}
	return nil
}

func (c *rootChecker) compareKeys(expected *state, index uint64) error {
	actual := c.commits[index].keys[c.root]
	for _, key := range mergeKeys(listKeys("", actual), listKeys("", expected.keys)) {
		stored, modelled := actual[key], expected.keys[key]
		if stored.Entry.Text == "" || stored.Temporary.Text == "" {
			modelled = omitShortLivedHiddenValue(modelled)
		}
		areValuesSame := c.isSameValue(key, stored.Entry, modelled.Entry, index) &&
			c.isSameValue(key, stored.Temporary, modelled.Temporary, index)
		if !areValuesSame || stored.IsEntryHidden != modelled.IsEntryHidden {
			return fmt.Errorf("key %s is %q, expected %q", key, stored, modelled)
		}
	}
	return nil
}

// omitShortLivedHiddenValue returns what a scan after the run may show of k. A hidden value ends without a commit, so
// even a scan of an index before its deadline may lack it.
func omitShortLivedHiddenValue(k keyState) keyState {
	switch {
	case k.IsEntryHidden && k.Entry.isShortLived():
		return keyState{Temporary: k.Temporary}
	case !k.IsEntryHidden && k.Entry.exists() && k.Temporary.isShortLived():
		return keyState{Entry: k.Entry}
	}
	return k
}

func (c *rootChecker) isSameValue(key string, stored storedValue, modelled value, index uint64) bool {
	if stored.Text != modelled.Text {
		return false
	}
	if modelled.TTL == 0 {
		return stored.ExpiresAt == modelled.ExpiresAt*int64(time.Microsecond)
	}
	if deadline, isKnown := c.deadlines[valueID{key, modelled.Writer}]; isKnown {
		return stored.ExpiresAt == deadline
	}
	// The value is new, so its deadline must be new as well, and a ttl after the commit.
	old := c.commits[index-1].keys[c.root][key]
	bounds := c.getTimeBounds(c.executions[modelled.Writer].startIndex, index)
	writeTime := time.Unix(0, stored.ExpiresAt).Add(-modelled.TTL)
	return stored != old.Entry && stored != old.Temporary &&
		writeTime.After(bounds.earliestWall) && writeTime.Before(bounds.latestWall)
}

// checkHistories compares what was read after executed. The model must have reached its endIndex.
func (c *rootChecker) checkHistories(executed *execution) error {
	for _, actual := range executed.histories {
		prefix, expected := actual.prefix, c.state.getStateAt(actual.Index)
		var indexes []uint64
		for _, entry := range actual.Versions {
			indexes = append(indexes, entry.Index)
			kept, _ := expected.ruleSets[prefix].findVersionAt(entry.Index)
			isTagRight := entry.Tag == "" || slices.Contains(kept.tags, entry.Tag)
			if !isTagRight || entry.Index == kept.index && entry.RestoredIndex != kept.restoredIndex {
				return fmt.Errorf("version %d of %s has the tag %q and restored_index %d, expected one of %q and %d",
					entry.Index, prefix, entry.Tag, entry.RestoredIndex, kept.tags, kept.restoredIndex)
			}
		}
		if expectedIndexes := expected.listHistory(prefix); !slices.Equal(indexes, expectedIndexes) {
			return fmt.Errorf("the versions of %s at index %d are %d, expected %d", prefix, actual.Index, indexes,
				expectedIndexes)
		}
		var targets []uint64
		for later := range c.state.getStateAt(executed.endIndex).listCommitsAfter(max(expected.index, 1) - 1) {
			index, isCertain := later.findTarget(prefix, targetPrevious)
			if targets = append(targets, index); !isCertain {
				targets = append(targets, 0)
			}
		}
		if expected.index == 0 {
			targets = append(targets, 0)
		}
		if !slices.Contains(targets, actual.previousIndex) {
			return fmt.Errorf("previous of %s at index %d is %d, expected one of %d", prefix, actual.Index,
				actual.previousIndex, targets)
		}
	}
	return nil
}

// formatTrace prints the last commits of the root up to index, as the model has them.
func (c *rootChecker) formatTrace(index uint64) string {
	var lines []string
	for commit := range c.state.getStateAt(index).listCommitsAfter(0) {
		description := string(kindExpiry)
		if executed := c.commits[commit.index].execution; executed != nil {
			description = executed.String()
		}
		lines = append(lines, fmt.Sprintf("%5d %s\n        marks %s, versions %s: %s\n", commit.index, description,
			listKeys("", commit.ruleSets), commit.versionedPrefixes, formatKeys(commit.keys)))
	}
	slices.Reverse(lines)
	return "root " + c.root + ":\n" + strings.Join(takeLast(lines, *traceLength), "")
}
