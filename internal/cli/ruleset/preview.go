package ruleset

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/client"
)

// CheckRules returns the error with which the current guards and freezes would refuse Commit.
func (p *Plan) CheckRules(ctx context.Context, connection *client.Client) error {
	if len(p.Changes) == 0 {
		return nil
	}
	// A check sends every change, and the node holds them in memory, so it is skipped if no rule applies.
	guards, guardErr := connection.ListGuards(ctx, client.WithMinIndex(p.BaseIndex))
	freezes, freezeErr := connection.ListFreezes(ctx, client.WithMinIndex(p.BaseIndex))
	overlapsPlan := func(prefix string) bool {
		return strings.HasPrefix(prefix, p.Prefix) || strings.HasPrefix(p.Prefix, prefix)
	}
	if !slices.ContainsFunc(guards, func(guard client.Guard) bool { return overlapsPlan(guard.Prefix) }) &&
		!slices.ContainsFunc(freezes, func(freeze client.Freeze) bool { return overlapsPlan(freeze.Prefix) }) {
		return cmp.Or(guardErr, freezeErr)
	}
	txn := p.buildTxn(client.Txn{}, len(p.Changes) > len(p.desired), time.Now())
	txn.RuleSet.NotPublishedSince, txn.RuleSet.UnchangedSince = 0, 0
	return connection.CheckRuleSet(ctx, txn, client.WithLinearizable(), client.WithTimeout(p.estimateTimeout(txn.Ops)))
}
