package ruleset

import (
	"context"
	"time"

	"github.com/hulvane/epilog/client"
)

// CheckRules returns the error with which the current guards and freezes would refuse Commit.
func (p *Plan) CheckRules(ctx context.Context, connection *client.Client) error {
	if len(p.Changes) == 0 {
		return nil
	}
	txn := p.buildTxn(client.Txn{}, len(p.Changes) > len(p.desired), time.Now())
	txn.RuleSet.NotPublishedSince, txn.RuleSet.UnchangedSince = 0, 0
	return connection.CheckRuleSet(ctx, txn, client.WithLinearizable(), client.WithTimeout(p.estimateTimeout(txn.Ops)))
}
