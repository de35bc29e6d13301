package client

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// CheckResult is the answer to one part of a check.
type CheckResult = apitypes.CheckResult

// CheckRuleSet returns the GuardFailed error with which guards and freezes would refuse
// txn, which has only RuleSet and Ops. It is a read, and applies nothing.
func (c *Client) CheckRuleSet(ctx context.Context, txn Txn, options ...Option) error {
	_, err := c.CheckRuleSetPart(ctx, txn, options...)
	return err
}

// CheckRuleSetPart is CheckRuleSet for one part of a transaction. The next part takes the Counts of the result.
func (c *Client) CheckRuleSetPart(ctx context.Context, txn Txn, options ...Option) (CheckResult, error) {
	if err := requireUTF8Prefixes(txn); err != nil {
		return CheckResult{}, err
	}
	request := newCall(kindRead, http.MethodPost, "/v1/ruleset/check", apitypes.EncodeTxn(txn), options...)
	return fetchJSON[CheckResult](ctx, c, request)
}
