package compat

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// newEtcd3Command returns the command that runs a program under etcd3/. arguments starts with its name.
func newEtcd3Command(t *testing.T, arguments ...string) *exec.Cmd {
	requireProgram(t, "node")
	directory := filepath.Join(repositoryRoot, "test", "compat", "etcd3")
	if _, err := os.Stat(filepath.Join(directory, "node_modules", "etcd3")); err != nil {
		reportMissingClient(t, "npm's etcd3")
	}
	command := exec.CommandContext(newEtcdContext(t), "node", arguments...)
	command.Dir = directory
	return command
}

// startEtcd3Watcher runs etcd3/watch.js, and returns a function that waits for a line
// that starts with a text. It fails at any other line that reports events.
func startEtcd3Watcher(t *testing.T, address string, maxMessageSize int) (requireLine func(expected string)) {
	command := newEtcd3Command(t, "watch.js", address, "rules/", strconv.Itoa(maxMessageSize))
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	lines := bufio.NewScanner(output)
	return func(expected string) {
		t.Helper()
		for lines.Scan() && !strings.HasPrefix(lines.Text(), expected) && !strings.HasSuffix(lines.Text(), " events") {
			t.Log(lines.Text())
		}
		if !strings.HasPrefix(lines.Text(), expected) {
			t.Fatalf("line = %q, %v, expected %q", lines.Text(), lines.Err(), expected)
		}
	}
}

func TestNoClientSkipsARevisionOverGRPCsDefaultLimit(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize, defaultMaxMessageSize = 6000, 750, 4 << 20
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 1, 0)
	address := cluster.Nodes[0].Etcd
	requireDefaultLine := startEtcd3Watcher(t, address, defaultMaxMessageSize)
	requireRaisedLine := startEtcd3Watcher(t, address, 2*defaultMaxMessageSize)
	requireDefaultLine("connected")
	requireRaisedLine("connected")
	var goWatches []clientv3.WatchChan
	for _, option := range []clientv3.OpOption{clientv3.WithPrevKV(), clientv3.WithFragment()} {
		responses := newEtcdClient(t, address, "").Watch(ctx, "rules/", clientv3.WithPrefix(),
			clientv3.WithCreatedNotify(), option)
		<-responses
		goWatches = append(goWatches, responses)
	}

	ops := make([]client.Op, keyCount)
	for i := range ops {
		ops[i] = client.Op{Kind: client.OpPut, Key: fmt.Sprint("rules/", i), Value: make([]byte, valueSize)}
	}
	_, err := cluster.NewClient().Txn(ctx, client.Txn{Ops: ops})
	testutil.RequireNoError(t, err)

	requireRaisedLine(fmt.Sprint(keyCount, " events"))
	for _, responses := range goWatches {
		if response := <-responses; len(response.Events) != keyCount {
			t.Errorf("etcd's Go client got %d events and the error %v, expected %d", len(response.Events),
				response.Err(), keyCount)
		}
	}
	// This client keeps reporting the revision that it cannot receive, and gets no later one.
	for range 3 {
		requireDefaultLine("disconnected: 8 RESOURCE_EXHAUSTED")
		requireDefaultLine("connected")
		_, err := cluster.NewClient().Put(ctx, "rules/later", nil)
		testutil.RequireNoError(t, err)
	}
}
