package client

import (
	"context"
	"net/http"
	"strconv"
	"strings"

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

// minBinaryOpCount operations, or minBinarySize bytes of values, take about a millisecond to encode and decode as JSON.
const minBinaryOpCount, minBinarySize = 1000, 256 << 10

// prefersBinary reports whether txn is large, and has no long list beside its operations, which the binary
// format could not hold.
func prefersBinary(txn *Txn) bool {
	size := 0
	for i := range txn.Ops[:min(len(txn.Ops), minBinaryOpCount)] {
		size += len(txn.Ops[i].Value)
	}
	isLarge := len(txn.Ops) >= minBinaryOpCount || size >= minBinarySize
	return isLarge && len(txn.Conditions)+len(txn.Freeze)+len(txn.Only) == 0
}

// CommitTxn is Txn with the whole response. Its Overridden names the sites that do not see the write.
func (c *Client) CommitTxn(ctx context.Context, txn Txn, options ...Option) (PublishResult, error) {
	if err := requireUTF8Prefixes(txn); err != nil {
		return PublishResult{}, err
	}
	options = append([]Option{WithRequestID(txn.RequestID)}, options...)
	request := newCall(kindWrite, http.MethodPost, "/v1/txn", nil, options...)
	if err := c.bindIndexes(request, &txn); err != nil {
		return PublishResult{}, err
	}
	if request.requestID == "" {
		request.requestID = requestIDs.GenerateID()
	}
	if prefersBinary(&txn) {
		request.body = apitypes.EncodeBinaryTxn(txn)
	}
	var result PublishResult
	var err error
	if request.body != nil {
		request.contentType = apitypes.BinaryTxnType
		result, err = fetchJSON[PublishResult](ctx, c, request)
	}
	if request.body == nil || isBinaryBodyRefused(err) {
		request.body, request.contentType = apitypes.EncodeTxn(txn), ""
		result, err = fetchJSON[PublishResult](ctx, c, request)
	}
	c.observeWrite(request.header, result.Index)
	return result, err
}

// isBinaryBodyRefused recognizes the answer of a node that reads every body as JSON, as during an upgrade.
func isBinaryBodyRefused(err error) bool {
	return CodeOf(err) == InvalidRequest && strings.Contains(err.Error(), "invalid JSON at byte 0:")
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
