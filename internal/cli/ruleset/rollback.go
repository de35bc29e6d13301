package ruleset

import (
	"context"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// rollbackTimeout covers the largest rollback, because only the leader knows the size of one.
var rollbackTimeout = txn.EstimateTimeout(versions.MaxUndoSize, 2*kv.MaxTransactionOps)

// CommitRollback asks the leader to restore target, which is an index, a tag or "previous", in one transaction
// that also has the other members of txn. The leader refuses a consequence that confirmed does not cover.
func CommitRollback(
	ctx context.Context, connection *client.Client, options Options, target string, txn client.Txn,
	confirmed client.Confirmation,
) (client.PublishResult, error) {
	txn.RuleSet = options.buildPublication()
	txn.RuleSet.RollbackTo, txn.RuleSet.Confirmed = target, &confirmed
	return commitWhenAdmitted(ctx, connection.PublishRuleSet, txn, client.WithTimeout(rollbackTimeout))
}
