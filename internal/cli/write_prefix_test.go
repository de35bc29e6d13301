package cli

import (
	"testing"

	"github.com/hulvane/epilog/client"
)

func TestWaitCoversEveryKeyThatATransactionCanChange(t *testing.T) {
	put := client.Op{Kind: client.OpPut, Key: "routes/api/orders"}
	deleteRange := func(start, end string) []client.Op {
		return []client.Op{{Kind: client.OpDeleteRange, Key: start, End: end}}
	}
	for _, test := range []struct {
		txn      client.Txn
		expected string
	}{
		{client.Txn{Ops: []client.Op{put}}, "routes/api/orders"},
		{client.Txn{Ops: []client.Op{put, {Kind: client.OpDeletePrefix, Key: "routes/web/"}}}, "routes/"},
		{client.Txn{Ops: []client.Op{put}, RuleSet: &client.Publication{Prefix: "routes/", Complete: true}}, "routes/"},
		{client.Txn{RuleSet: &client.Publication{PrefixBase64: []byte("\xff/"), RollbackTo: "7"}}, "\xff/"},
		{client.Txn{Ops: deleteRange("routes/b", "routes/x")}, "routes/"},
		{client.Txn{Ops: deleteRange("routes/", "routes0")}, "routes/"},
	} {
		if prefix := findChangedPrefix(&test.txn); prefix != test.expected {
			t.Errorf("prefix of %+v = %q, expected %q", test.txn, prefix, test.expected)
		}
	}
}
