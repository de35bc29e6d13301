package compat

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func newEtcdContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// newEtcdClient returns a client, which is anonymous if token is empty.
func newEtcdClient(t testing.TB, address, token string) *clientv3.Client {
	t.Helper()
	connection, err := clientv3.New(clientv3.Config{
		Endpoints: []string{address}, Username: "epilog", Password: token, DialTimeout: testcluster.Timeout,
		Logger: zap.NewNop(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

func startStoppedNode(t *testing.T, node *devcluster.Node) {
	t.Helper()
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	if err := node.WaitReady(newEtcdContext(t)); err != nil {
		t.Fatal(err)
	}
}

func TestEtcdExamples(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0].Etcd, cluster.Nodes[1].Etcd
	for _, test := range []struct {
		program           string
		command, expected []string
	}{
		{"etcdctl", []string{getExamplePath("etcdctl/run.sh")}, []string{
			"SUCCESS", "demo/weight\n100\ndemo/pool\ngreen\n", "is healthy", ", 3.7.0, ", "http://" + replica,
			"read-only cache; send writes to a voter (voter-1 at 127.0.0.1)", "2\ndemo/pool\ngreen\ndemo/weight\n100\n",
		}},
		{"go", []string{"go", "run", "./examples/etcd-go", "-voter", voter, "-replica", replica}, []string{
			"read demo/pool=green\nread demo/weight=100\nevent PUT demo/pool=green\nevent PUT demo/weight=100\n",
		}},
	} {
		t.Run(test.program, func(t *testing.T) {
			requireProgram(t, test.program)
			command := exec.CommandContext(newEtcdContext(t), test.command[0], test.command[1:]...)
			command.Env = append(os.Environ(), "VOTER_ETCD="+voter, "REPLICA_ETCD="+replica,
				"EPILOG_TOKEN="+cluster.AdminToken)
			output, err := command.CombinedOutput()
			for _, expected := range test.expected {
				if err != nil || !strings.Contains(string(output), expected) {
					t.Fatalf("error = %v, expected none and the text %q in:\n%s", err, expected, output)
				}
			}
		})
	}
}

func TestEtcdClientStaysAtReplicaAndResumesWatch(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	writer, reader := newEtcdClient(t, cluster.Nodes[0].Etcd, cluster.AdminToken),
		newEtcdClient(t, replica.Etcd, cluster.AdminToken)
	if err := reader.Sync(ctx); err != nil || !slices.Equal(reader.Endpoints(), []string{"http://" + replica.Etcd}) {
		t.Fatalf("endpoints after Sync = %v, %v, expected only %s", reader.Endpoints(), err, replica.Etcd)
	}
	responses := reader.Watch(ctx, "counter", clientv3.WithCreatedNotify())
	<-responses
	for i, interrupt := range []func(){nil, replica.Stop, replica.Kill, nil} {
		if interrupt != nil {
			interrupt()
		}
		if _, err := writer.Put(ctx, "counter", strconv.Itoa(i)); err != nil {
			t.Fatal(err)
		}
		if interrupt != nil {
			startStoppedNode(t, replica)
		}
		response := <-responses
		if len(response.Events) != 1 || string(response.Events[0].Kv.Value) != strconv.Itoa(i) {
			t.Fatalf("events = %v, %v, expected one with value %d", response.Events, response.Err(), i)
		}
	}
}

func TestEtcdLinearizableReplica(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 3, 1)
	replica := cluster.Nodes[3]
	replica.Stop()
	replica.Command[slices.Index(replica.Command, "--etcd-mode")+1] = "linearizable"
	startStoppedNode(t, replica)

	const incrementsPerNode = 10
	var group errgroup.Group
	for _, node := range cluster.Nodes {
		connection := newEtcdClient(t, node.Etcd, cluster.AdminToken)
		group.Go(func() (err error) {
			for i := 0; i < incrementsPerNode && err == nil; i++ {
				_, err = concurrency.NewSTM(connection, func(transaction concurrency.STM) error {
					transaction.Put("counter", transaction.Get("counter")+"x")
					return nil
				}, concurrency.WithAbortContext(ctx))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	reader := newEtcdClient(t, replica.Etcd, "")
	requireCounter := func(options ...clientv3.OpOption) {
		t.Helper()
		response, err := reader.Get(ctx, "counter", options...)
		if expected := incrementsPerNode * len(cluster.Nodes); err != nil || len(response.Kvs[0].Value) != expected {
			t.Fatalf("counter = %v, %v, expected %d increments", response, err, expected)
		}
	}
	requireCounter()

	if err := cluster.SetIsolated(replica.Name, true); err != nil {
		t.Fatal(err)
	}
	testcluster.WaitUntil(t, "linearizable reads fail at the isolated replica", func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := reader.Get(ctx, "counter")
		return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, rpctypes.ErrNoLeader)
	})
	requireCounter(clientv3.WithSerializable())
}
