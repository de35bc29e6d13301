//go:build linux

package handover_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

const memberCount = 2500

// scenario is one run of all stateful operations, on keys of its own.
type scenario struct {
	t       *testing.T
	cluster *testcluster.Cluster
	node    *devcluster.Node
	// name is the first segment of every key.
	name string
}

// statefulOperation does the first half of an operation. finish does the rest, and returns all that the client saw.
type statefulOperation func(s *scenario) (finish func() any)

// callRESP returns a string, an error's text, nil, or a slice of those.
func (c *rawConnection) callRESP(t *testing.T, command string) any {
	t.Helper()
	testutil.RequireNoError(t, c.sendText(command+"\r\n"))
	return c.readRESP(t)
}

func (c *rawConnection) readRESP(t *testing.T) any {
	line, err := c.reader.ReadString('\n')
	testutil.RequireNoError(t, err)
	line = strings.TrimSpace(line)
	size, _ := strconv.Atoi(line[1:]) // Only an array and a bulk string have one.
	switch {
	case line[0] == '-':
		t.Errorf("the reply is %s", line)
	case line[0] == '*':
		var elements []any
		for range size {
			elements = append(elements, c.readRESP(t))
		}
		return elements
	case line[0] == '$' && size >= 0:
		content := make([]byte, size+len("\r\n"))
		_, err := io.ReadFull(c.reader, content)
		testutil.RequireNoError(t, err)
		return string(content[:size])
	}
	return line
}

// startRESPScan takes each page on another connection, as a pool does.
func startRESPScan(format string) statefulOperation {
	return func(s *scenario) func() any {
		cursor, pages := "0", []any{}
		fetchNextPage := func() {
			reply := connectRaw(s.t, "tcp", s.node.RESP).callRESP(s.t, fmt.Sprintf(format, s.name, cursor))
			cursor = "0"
			if page, isPage := reply.([]any); isPage {
				cursor, pages = page[0].(string), append(pages, page[1])
			}
		}
		fetchNextPage()
		return func() any {
			for cursor != "0" {
				fetchNextPage()
			}
			return pages
		}
	}
}

func startRESPTransaction(s *scenario) func() any {
	connection := connectRaw(s.t, "tcp", s.node.RESP)
	for _, command := range []string{"AUTH " + s.cluster.AdminToken, "MULTI", "SET " + s.name + "-first 1"} {
		connection.callRESP(s.t, command)
	}
	return func() any {
		return []any{
			connection.callRESP(s.t, "SET "+s.name+"-second 2"), connection.callRESP(s.t, "EXEC"),
			connection.callRESP(s.t, "MGET "+s.name+"-first "+s.name+"-second"),
		}
	}
}

func startHTTPScan(s *scenario) func() any {
	connection := s.cluster.NewClient(s.node)
	page, err := connection.ScanPage(s.t.Context(), s.name+"/", "", client.WithLimit(1000))
	testutil.RequireNoError(s.t, err)
	return func() any {
		var listed []string
		for page.Cursor != "" {
			page, err = connection.ScanPage(s.t.Context(), s.name+"/", page.Cursor, client.WithLimit(1000))
			testutil.RequireNoError(s.t, err)
			for _, item := range page.Items {
				listed = append(listed, item.Key)
			}
		}
		return listed
	}
}

func startEtcdPagination(s *scenario) func() any {
	etcd := newEtcdClient(s.t, s.node, nil)
	first, err := etcd.Get(s.t.Context(), s.name+"/", clientv3.WithPrefix(), clientv3.WithLimit(10))
	testutil.RequireNoError(s.t, err)
	return func() any {
		rest, err := etcd.Get(s.t.Context(), s.name+"/", clientv3.WithPrefix(), clientv3.WithRev(first.Header.Revision))
		testutil.RequireNoError(s.t, err)
		return len(rest.Kvs)
	}
}

func startEtcdWatch(s *scenario) func() any {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	responses := newEtcdClient(s.t, s.node, nil).Watch(ctx, s.name+"/", clientv3.WithPrefix(),
		clientv3.WithCreatedNotify())
	<-responses
	return func() any {
		defer cancel()
		var values []string
		for response := range responses {
			for _, event := range response.Events {
				if values = append(values, string(event.Kv.Value)); string(event.Kv.Value) == "after" {
					return values
				}
			}
		}
		s.t.Errorf("the watch has ended after %q", values)
		return values
	}
}

// startUpload sends the rest of its body later than a handover lets a request take while all clients wait.
func startUpload(s *scenario) func() any {
	connection := connectRaw(s.t, "tcp", s.node.HTTP)
	request := formatPost("/v1/read", `{"keys":["`+probeKey+`"]}`)
	testutil.RequireNoError(s.t, connection.sendText(request[:len(request)-1]))
	result := make(chan error, 1)
	time.AfterFunc(2*time.Second, func() { result <- connection.exchangeHTTP(request[len(request)-1:], 1, probeValue) })
	return func() any { return fmt.Sprint(<-result) }
}

func (s *scenario) runOperations(interrupt func()) map[string]string {
	var ops []client.Op
	for i := range memberCount {
		ops = append(ops, client.Op{Kind: client.OpPut, Key: fmt.Sprintf("%s/%05d", s.name, i), Value: []byte("old")})
	}
	_, err := s.cluster.NewClient().Txn(s.t.Context(), client.Txn{Ops: ops})
	testutil.RequireNoError(s.t, err)
	s.cluster.RequireCommit("put", s.name+"/loaded", "old", "--wait")
	finishes := map[string]func() any{}
	for name, start := range map[string]statefulOperation{
		"SCAN": startRESPScan("SCAN %[2]s MATCH %[1]s/*"), "SSCAN": startRESPScan("SSCAN %s %s"),
		"HSCAN": startRESPScan("HSCAN %s %s"), "MULTI": startRESPTransaction, "HTTP scan": startHTTPScan,
		"etcd pagination": startEtcdPagination, "etcd watch": startEtcdWatch,
	} {
		finishes[name] = start(s)
	}
	s.cluster.RequireCommit("put", s.name+"/02000", "before", "--wait")
	finishes["upload"] = startUpload(s)
	interrupt()
	s.cluster.RequireCommit("put", s.name+"/added", "after", "--wait")
	results := map[string]string{}
	for name, finish := range finishes {
		results[name] = strings.ReplaceAll(fmt.Sprint(finish()), s.name, "NAME")
	}
	return results
}

func TestStatefulOperationsHaveTheSameResultsAcrossAReload(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(1, 1)
	node := cluster.Nodes[1]
	expected := (&scenario{t, cluster, node, "control"}).runOperations(func() {})
	actual := (&scenario{t, cluster, node, "reloaded"}).runOperations(func() { handOver(t, node) })
	for name := range expected {
		if actual[name] != expected[name] {
			t.Errorf("%s gives %.200s across a reload, and %.200s without", name, actual[name], expected[name])
		}
	}
}

func TestQuietEtcdWatchLearnsItsRevisionBeforeAReload(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(1, 0)
	node := cluster.Nodes[0]
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	etcd := newEtcdClient(t, node, nil)
	responses := etcd.Watch(ctx, "quiet", clientv3.WithCreatedNotify())
	<-responses
	index, err := cluster.NewClient().Put(ctx, "other", nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, etcd.RequestProgress(ctx)) // Its response shows that the watch has passed index.
	<-responses
	handOver(t, node)
	if response := <-responses; !response.IsProgressNotify() || uint64(response.Header.Revision) != index {
		t.Errorf("the response is %+v, expected progress to revision %d", response, index)
	}
}

func TestStalledClientsDoNotExhaustTheSuspension(t *testing.T) {
	t.Parallel()
	cluster := newInstallation(t).startCluster(1, 0)
	node, writer := cluster.Nodes[0], cluster.NewClient()
	// The etcd client reaches the node through a relay, which stops reading once the watch exists.
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer relay.Close()
	upstream := connectRaw(t, "tcp", node.Etcd)
	go func() {
		if accepted, err := relay.Accept(); err == nil {
			go io.Copy(upstream, accepted)     //nolint:errcheck // It ends with the test.
			_, _ = io.Copy(accepted, upstream) // It ends at the read deadline.
		}
	}()
	etcd := newEtcdClient(t, &devcluster.Node{Etcd: relay.Addr().String()}, nil)
	<-etcd.Watch(t.Context(), "large", clientv3.WithCreatedNotify())
	testutil.RequireNoError(t, upstream.SetReadDeadline(time.Now()))
	for range 2 {
		_, err = writer.Put(t.Context(), "large", make([]byte, 1<<20))
		testutil.RequireNoError(t, err)
	}
	redis := connectRaw(t, "tcp", node.RESP)
	testutil.RequireNoError(t, redis.sendText(strings.Repeat("GET large\r\n", 50)))
	_, err = redis.reader.Peek(1)
	testutil.RequireNoError(t, err)

	handOver(t, node)
	log, err := os.ReadFile(node.LogPath)
	testutil.RequireNoError(t, err)
	if count := strings.Count(string(log), "closing client connections with unfinished requests"); count > 0 {
		t.Errorf("the suspension has timed out for %d protocols", count)
	}
}
