package ruleset

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/policy"
)

// CheckRules returns the error with which the current guards and freezes would refuse Commit.
// The node decides. It gets only the changes that a rule may refuse, because sending a million takes seconds.
func (p *Plan) CheckRules(ctx context.Context, connection *client.Client) error {
	if len(p.Changes) == 0 {
		return nil
	}
	guards, guardErr := connection.ListGuards(ctx, client.WithMinIndex(p.BaseIndex))
	freezes, freezeErr := connection.ListFreezes(ctx, client.WithMinIndex(p.BaseIndex))
	for _, changes := range p.listRefusableChanges(guards, freezes) {
		if err := p.checkChanges(ctx, connection, changes); err != nil {
			return err
		}
	}
	return cmp.Or(guardErr, freezeErr)
}

// checkChanges sends changes in parts that fit a node's memory budget. A rule that refuses
// the first parts also refuses all of them, so the first is small.
func (p *Plan) checkChanges(ctx context.Context, connection *client.Client, changes []Change) error {
	const firstPartCount, maxPartCount, maxPartSize = 20_000, 160_000, 16 << 20
	request := client.Txn{RuleSet: p.buildPublication()}
	for start, end, partCount := 0, 0, firstPartCount; end < len(changes); start, partCount = end, maxPartCount {
		for size := 0; end < min(len(changes), start+partCount) && size < maxPartSize; end++ {
			if size += len(changes[end].getKey()); changes[end].Desired != nil {
				size += len(changes[end].Desired.Value)
			}
		}
		request.Ops = buildChangeOps(changes[start:end])
		result, err := connection.CheckRuleSetPart(ctx, request, client.WithLinearizable(),
			client.WithTimeout(p.estimateTimeout(request.Ops)))
		if err != nil && end < len(changes) {
			return fmt.Errorf("in the first %d of %d such changes: %w", end, len(changes), err)
		} else if err != nil {
			return err
		}
		request.Counts = result.Counts
	}
	return nil
}

// listRefusableChanges returns parts of what Commit writes. If a rule refuses the whole, it refuses one of them.
func (p *Plan) listRefusableChanges(guards []client.Guard, freezes []client.Freeze) (parts [][]Change) {
	counts := p.Planner.Summary
	storedCount := counts.Deleted + counts.Updated + counts.Unchanged + counts.KeptExpiring + counts.KeptNested
	for _, freeze := range freezes {
		changes := selectChanges(p.Changes, freeze.Prefix)
		parts = append(parts, changes[:min(1, len(changes))])
		if strings.HasPrefix(freeze.Prefix, p.Prefix) && p.Planner.DeletesWholePrefix() {
			parts = append(parts, []Change{{Action: Delete, Stored: &client.Item{Key: freeze.Prefix}}})
		}
	}
	for _, guard := range guards {
		parts = append(parts, findInvalidPuts(guard, selectChanges(p.Changes, guard.Prefix)))
		if storedCount == 0 && strings.HasPrefix(guard.Prefix, p.Prefix) {
			continue // No percentage applies to an empty prefix.
		}
		parts = append(parts,
			p.selectExcess(guard.Prefix, guard.MaxDeletePercent, func(change Change) bool {
				return change.Action == Delete || change.hasTemporaryValue() ||
					change.Action == Update && (change.Desired.TTL != 0 || change.Desired.ExpiresAt != 0)
			}),
			p.selectExcess(guard.Prefix, guard.MaxAddPercent, func(change Change) bool {
				return change.Action == Add || change.hasTemporaryValue()
			}),
			p.selectExcess(guard.Prefix, guard.MaxChangePercent, func(change Change) bool {
				return change.hasTemporaryValue() ||
					change.Action == Update && change.Desired.Value != string(change.Stored.Value)
			}))
	}
	return parts
}

// hasTemporaryValue reports whether c updates a key with a temporary value. A guard may count that as any change.
func (c *Change) hasTemporaryValue() bool {
	return c.Action == Update && (c.Stored.Hidden != nil || !c.Stored.ExpiresAt.IsZero() && !c.Stored.IsPublished)
}

// selectChanges returns those of the ordered changes whose keys are under prefix.
func selectChanges(changes []Change, prefix string) []Change {
	changes = changes[sort.Search(len(changes), func(i int) bool { return changes[i].getKey() >= prefix }):]
	isOutside := func(i int) bool { return !strings.HasPrefix(changes[i].getKey(), prefix) }
	return changes[:sort.Search(len(changes), isOutside)]
}

// findInvalidPuts returns, in order, the first put that guard refuses in each part of changes.
func findInvalidPuts(guard client.Guard, changes []Change) []Change {
	checkPut, partCount := policy.CompilePutCheck(guard), runtime.GOMAXPROCS(0)
	isInvalid := func(change Change) bool {
		return change.Action != Delete &&
			checkPut(change.Desired.Key[len(guard.Prefix):], []byte(change.Desired.Value)) != nil
	}
	invalid := make([][]Change, partCount)
	var group sync.WaitGroup
	for i := range partCount {
		group.Go(func() {
			part := changes[i*len(changes)/partCount : (i+1)*len(changes)/partCount]
			if index := slices.IndexFunc(part, isInvalid); index >= 0 {
				invalid[i] = part[index : index+1]
			}
		})
	}
	group.Wait()
	return slices.Concat(invalid...)
}

// selectExcess returns the changes under prefix that isCounted selects, unless they
// are certainly within maxPercent of the keys under prefix.
func (p *Plan) selectExcess(prefix string, maxPercent *int, isCounted func(Change) bool) (selected []Change) {
	if maxPercent == nil {
		return nil
	}
	for _, change := range selectChanges(p.Changes, prefix) {
		if isCounted(change) {
			selected = append(selected, change)
		}
	}
	// A guard counts at least the permanent keys of the rule set, unless that is new or spans several.
	isOneRuleSet := p.Planner.Baseline.Index != 0 && (!p.Prune || !p.Planner.Ownership.HasNested()) &&
		strings.HasPrefix(p.Prefix, prefix)
	if isOneRuleSet && 100*len(selected) <= *maxPercent*int(p.permanentKeyCount) {
		return nil
	}
	return selected
}
