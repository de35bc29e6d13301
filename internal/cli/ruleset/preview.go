package ruleset

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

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
	var candidates [][]Change
	for _, freeze := range freezes {
		changes := p.selectChanges(freeze.Prefix)
		candidates = append(candidates, changes[:min(1, len(changes))])
	}
	for _, guard := range guards {
		candidates = append(candidates, findInvalidPuts(guard, p.selectChanges(guard.Prefix)),
			p.selectExcess(guard.Prefix, guard.MaxDeletePercent, Delete, Update), // An update may set an expiry.
			p.selectExcess(guard.Prefix, guard.MaxAddPercent, Add),
			p.selectExcess(guard.Prefix, guard.MaxChangePercent, Update))
	}
	for _, changes := range slices.DeleteFunc(candidates, func(changes []Change) bool { return len(changes) == 0 }) {
		txn := client.Txn{RuleSet: p.buildPublication(), Ops: buildChangeOps(changes, time.Now())}
		timeout := client.WithTimeout(p.estimateTimeout(txn.Ops))
		if err := connection.CheckRuleSet(ctx, txn, client.WithLinearizable(), timeout); err != nil {
			return err
		}
	}
	return cmp.Or(guardErr, freezeErr)
}

// selectChanges returns the changes of the keys under prefix.
func (p *Plan) selectChanges(prefix string) []Change {
	changes := p.Changes[sort.Search(len(p.Changes), func(i int) bool { return p.Changes[i].getKey() >= prefix }):]
	return changes[:sort.Search(len(changes), func(i int) bool { return !strings.HasPrefix(changes[i].getKey(), prefix) })]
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

// selectExcess returns the changes under prefix that have one of actions, unless they
// are certainly within maxPercent of the keys under prefix.
func (p *Plan) selectExcess(prefix string, maxPercent *int, actions ...Action) (selected []Change) {
	isPrefixEmpty := strings.HasPrefix(prefix, p.Prefix) && p.Summary == Summary{Added: p.Added}
	if maxPercent == nil || isPrefixEmpty {
		return nil
	}
	for _, change := range p.selectChanges(prefix) {
		if slices.Contains(actions, change.Action) {
			selected = append(selected, change)
		}
	}
	// A guard counts at least the permanent keys under its prefix.
	if strings.HasPrefix(p.Prefix, prefix) && 100*len(selected) <= *maxPercent*int(p.permanentKeyCount) {
		return nil
	}
	return selected
}
