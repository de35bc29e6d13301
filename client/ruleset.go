package client

import (
	"context"
	"net/http"
	"strconv"

	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

type (
	// Publication makes a Txn an applied version of a rule set.
	Publication = apitypes.Publication
	// RuleSet describes the versions of a rule set, and which keys belong to it.
	RuleSet = apitypes.RuleSet
	// Confirmation is the consequences of a Publication that the user has accepted.
	Confirmation = txn.Confirmation
	// PublishResult is what the leader made of a Publication.
	PublishResult = apitypes.PublishResult
	// RollbackPreview is what a rollback would do.
	RollbackPreview = apitypes.RollbackPreview
)

// WithOwners makes a scan set IsPublished and Hidden in each Item. A page from the kept versions has no Hidden.
func WithOwners() Option { return func(c *call) { c.accept = apitypes.OwnerPageType } }

// GetRuleSet describes the rule set under prefix. It has no versions unless prefix is marked.
func (c *Client) GetRuleSet(ctx context.Context, prefix string, options ...Option) (RuleSet, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/ruleset", nil, options...)
	request.query.Set("prefix", prefix)
	return fetchJSON[RuleSet](ctx, c, request)
}

// PublishRuleSet is Txn for a RuleSet with Confirmed or RollbackTo, or for CountSkipped.
// It also returns what was committed.
func (c *Client) PublishRuleSet(ctx context.Context, txn Txn, options ...Option) (PublishResult, error) {
	return c.CommitTxn(ctx, txn, options...)
}

// CommitTxn is Txn with the whole response. Its Overridden names the sites that do not see the write.
func (c *Client) CommitTxn(ctx context.Context, txn Txn, options ...Option) (PublishResult, error) {
	if err := requireUTF8Prefixes(txn); err != nil {
		return PublishResult{}, err
	}
	options = append([]Option{WithRequestID(txn.RequestID)}, options...)
	request := newCall(kindWrite, http.MethodPost, "/v1/txn", apitypes.EncodeTxn(txn), options...)
	if request.requestID == "" {
		request.requestID = requestIDs.GenerateID()
	}
	result, err := fetchJSON[PublishResult](ctx, c, request)
	c.ObserveIndex(result.Index)
	return result, err
}

// WithChanges makes PreviewRollback fill Changes.
func WithChanges() Option { return func(c *call) { c.query.Set("changes", "true") } }

// PreviewRollback returns what a Publication with that Prefix, RollbackTo and Prune would do. It is a read.
func (c *Client) PreviewRollback(
	ctx context.Context, prefix, target string, prune bool, options ...Option,
) (RollbackPreview, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/ruleset/rollback", nil, options...)
	request.query.Set("prefix", prefix)
	request.query.Set("to", target)
	request.query.Set("prune", strconv.FormatBool(prune))
	return fetchJSON[RollbackPreview](ctx, c, request)
}
