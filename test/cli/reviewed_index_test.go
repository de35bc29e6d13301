package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestIfUnchangedSinceOutlivesTheLogBesideKeptKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0, func(options *devcluster.Options) { options.LogRetention = time.Second })
	connection := cluster.NewClient()
	edits := []string{
		"", "del P/manual", "put P/a 2", "put P/block 1", "del P/own", "put P/own 1",
		"history mark --prefix P/man;del P/manual;history unmark --prefix P/man --yes",
	}
	indexes := make([]string, len(edits))
	var lastIndex uint64
	for i, edit := range edits {
		prefix := fmt.Sprintf("p%d/", i)
		cluster.RequireSuccess("apply", "--prefix", prefix,
			cluster.WriteFile("rows.csv", "key,value,ttl\na,1,\nown,1,1h\n"))
		applyText(cluster, prefix+"nested/", "a: 1\n")
		cluster.RequireSuccess("put", prefix+"manual", "1")
		indexes[i] = cluster.RequireCommit("put", prefix+"block", "1", "--ttl", "1h")
		cluster.RequireSuccess("put", prefix+"nested/a", "2")
		if edit != "" {
			for command := range strings.SplitSeq(strings.ReplaceAll(edit, "P/", prefix), ";") {
				cluster.RequireSuccess(strings.Fields(command)...)
			}
		}
		for range versions.RetainedCount + 1 {
			var err error
			lastIndex, err = connection.Put(t.Context(), prefix+"other", []byte("1"), client.WithTTL(time.Hour))
			testutil.RequireNoError(t, err)
		}
	}
	testcluster.WaitUntil(t, "the log is trimmed", func() bool {
		for _, err := range connection.Watch(t.Context(), "unrelated/", lastIndex) {
			return client.CodeOf(err) == client.Compacted
		}
		return false
	})
	cluster.Nodes[0].Kill() // A restart drops the views that a node retains for running scans.
	testcluster.StartNodes(t, cluster.Nodes[0])
	const input = "a: 1\nb: 1\nmanual: 1\n"
	applyText(cluster, "p0/", input, "--if-unchanged-since", indexes[0])
	for i := 1; i < len(edits); i++ {
		cluster.RequireExit(4, "has changed", "apply", "--prefix", fmt.Sprintf("p%d/", i),
			cluster.WriteFile("rules.yaml", input), "--yes", "--if-unchanged-since", indexes[i])
	}
}
