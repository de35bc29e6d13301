package client

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// CheckRuleSet returns the GuardFailed error with which guards and freezes would refuse
// txn, which has only RuleSet and Ops. It is a read, and applies nothing.
func (c *Client) CheckRuleSet(ctx context.Context, txn Txn, options ...Option) error {
	request := newCall(kindRead, http.MethodPost, "/v1/ruleset/check", apitypes.EncodeTxn(txn), options...)
	_, err := fetchJSON[apitypes.WriteResult](ctx, c, request)
	return err
}
