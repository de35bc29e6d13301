package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestTxnRefusesANullMemberThatWouldSelectEveryKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "block/", "a: 1\n")
	for _, body := range []string{
		`{"rule_set":{"prefix":"block/","complete":true,"confirmed":{"all":true}},"ops":null}`,
		`{"rule_set":{"prefix":"block/","complete":true,"confirmed":{"all":true}}}`,
		`{"ops":[],"freeze":[{"prefix":null,"reason":"incident"}]}`,
		`{"ops":[],"freeze":[{"reason":"incident"}]}`,
		`{"ops":[],"freeze":[null]}`,
	} {
		cluster.RequireExit(2, "parse transaction", "txn", cluster.WriteFile("txn.json", body))
	}
	cluster.RequireCommit("put", "block/b", "2")
	requireKeys(t, cluster, "block/", "a=1 b=2")
}
