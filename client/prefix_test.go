package client_test

import (
	"testing"

	"github.com/hulvane/epilog/client"
)

func TestTxnRefusesAPrefixThatJSONWouldChange(t *testing.T) {
	const prefix = "a\xff/"
	_, serve := startNode(t)
	c := connectClient(t, client.Config{}, serve)
	for _, txn := range []client.Txn{{KeepVersions: new(prefix)}, {RuleSet: &client.Publication{Prefix: prefix}}} {
		if _, err := c.Txn(t.Context(), txn); client.CodeOf(err) != client.InvalidRequest {
			t.Errorf("error for %+v = %v, expected invalid_request", txn, err)
		}
	}
}
