package client_test

import (
	"io"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestEveryAnswerFromTheStateRaisesHighestIndex(t *testing.T) {
	node, serve := startNode(t)
	c, ctx := connectClient(t, client.Config{}, serve), t.Context()
	ops := []client.Op{{Kind: client.OpPut, Key: "a/1"}}
	for name, call := range map[string]func() (any, error){
		"Get":        func() (any, error) { return c.Get(ctx, "absent") },
		"GetHistory": func() (any, error) { return c.GetHistory(ctx, "a/") },
		"GetRuleSet": func() (any, error) { return c.GetRuleSet(ctx, "a/") },
		"CheckRuleSet": func() (any, error) {
			return ops, c.CheckRuleSet(ctx, client.Txn{RuleSet: &client.Publication{Prefix: "a/"}, Ops: ops})
		},
		"Backup": func() (any, error) { return c.Backup(ctx, func() (io.Writer, error) { return io.Discard, nil }) },
		"failed condition": func() (any, error) {
			return c.Txn(ctx, client.Txn{Conditions: []client.Condition{{Key: "a/1"}}, Ops: ops})
		},
	} {
		index := node.CommitOps(kv.Op{Key: []byte("a/1")})
		if _, err := call(); c.HighestIndex() != index {
			t.Errorf("after %s with error %v, HighestIndex = %d, expected %d", name, err, c.HighestIndex(), index)
		}
	}
}
