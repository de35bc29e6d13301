package client

import (
	"context"
	"net/http"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

type (
	// Publication makes a Txn an applied version of a rule set.
	Publication = apitypes.Publication
	// RuleSet describes the versions of a rule set, and which keys belong to it.
	RuleSet = apitypes.RuleSet
)

// WithRemovedKeys makes GetRuleSet fill RemovedKeys for the applied versions after index, from startKey on.
func WithRemovedKeys(index uint64, startKey string) Option {
	return func(c *call) {
		withNumber("removed_since", index)(c)
		c.query.Set("removed_start", startKey)
	}
}

// GetRuleSet describes the rule set under prefix. It has no versions unless prefix is marked.
func (c *Client) GetRuleSet(ctx context.Context, prefix string, options ...Option) (RuleSet, error) {
	request := newCall(kindRead, http.MethodGet, "/v1/ruleset", nil, options...)
	request.query.Set("prefix", prefix)
	return fetchJSON[RuleSet](ctx, c, request)
}
