package testcluster

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Rollout drives one rollout through the HTTP API of the first voter.
type Rollout struct {
	cluster *Cluster
	change  apitypes.RolloutChange
	// Index is that of its last step, in decimal.
	Index string
}

// postChange sends body as the administrator, and returns the highest index of the response.
func (c *Cluster) postChange(path string, body any) uint64 {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost,
		"http://"+c.Nodes[0].HTTP+path+"?timeout="+Timeout.String(), bytes.NewReader(apitypes.Marshal(body)))
	testutil.RequireNoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	response, err := testutil.HTTPClient.Do(request)
	testutil.RequireNoError(c.t, err)
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body) // A truncated body is not JSON.
	var result apitypes.RolloutResult
	if json.Unmarshal(content, &result) != nil || result.Index == 0 {
		c.t.Fatalf("POST %s = %d %s, expected an index", path, response.StatusCode, content)
	}
	return max(result.Index, result.VersionIndex)
}

func buildPuts(values map[string]string) (ops []apitypes.Op) {
	for key, value := range values {
		ops = append(ops, apitypes.Op{Kind: apitypes.OpPut, Key: key, Value: []byte(value)})
	}
	return ops
}

// PutOverrides gives the sites of selector their own values, and returns the index in decimal.
func (c *Cluster) PutOverrides(selector string, values map[string]string) string {
	c.t.Helper()
	index := c.postChange("/v1/txn", apitypes.Txn{Only: []string{selector}, Ops: buildPuts(values)})
	return strconv.FormatUint(index, 10)
}

// StartRollout shows the sites of selector the rule set of prefix with exactly values, by their whole keys.
func (c *Cluster) StartRollout(prefix, selector string, values map[string]string) *Rollout {
	c.t.Helper()
	id := c.postChange("/v1/txn", apitypes.Txn{Ops: buildPuts(values), RuleSet: &apitypes.Publication{
		Prefix: prefix, Complete: true, Rollout: &apitypes.RolloutStart{Only: []string{selector}},
	}})
	return &Rollout{c, apitypes.RolloutChange{Prefix: prefix, ID: id}, strconv.FormatUint(id, 10)}
}

// Change sends "promote", with the selectors that it adds, "abort" or "finish". A finish includes the applied version.
func (r *Rollout) Change(verb string, selectors ...string) {
	r.cluster.t.Helper()
	r.change.Only = selectors
	r.Index = strconv.FormatUint(r.cluster.postChange("/v1/rollouts/"+verb, r.change), 10)
}
