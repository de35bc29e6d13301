package scale_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	memoryMiB          = flag.Int("memory-mib", 256, "memory limit of the node under load, which also scales the load")
	memoryLoadDuration = flag.Duration("memory-load-duration", 0,
		"how long each load on the memory runs alone, before all together")
	memoryCgroup = flag.String("cgroup", "", "directory of a memory cgroup with a limit of -memory-mib. "+
		"The node runs in it, and without memory-limit-mib")
	memoryKeySize = flag.Int("memory-key-size", 2000, "bytes in each key that is written past the memory limit")
)

const (
	// Each of the blocks has one value of blockValueSize under "watched/".
	watchedBlockCount, blockValueSize = 200, 90 << 10
	largeValueSize, largeValueCount   = 1 << 20, 12
)

// memoryLoad is a kind of client. Each one runs until ctx ends, and ignores refusals.
type memoryLoad struct {
	name string
	// clientsPerMiB scales the number of clients to the limit.
	clientsPerMiB float64
	runClient     func(ctx context.Context, number int)
}

// sendAndStall writes request to address, and reads nothing.
func sendAndStall(ctx context.Context, address string, request io.Reader) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	_ = connection.(*net.TCPConn).SetReadBuffer(4 << 10)
	_, _ = io.Copy(connection, request)
	<-ctx.Done()
}

// callEtcdAndStall opens callCount calls of method on one connection, sends requests on each, and reads nothing.
func callEtcdAndStall(ctx context.Context, address, token, method string, callCount int, requests ...any) {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10))
	if err != nil {
		return
	}
	defer connection.Close()
	for range callCount {
		stream, err := connection.NewStream(metadata.AppendToOutgoingContext(ctx, "token", token),
			&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/etcdserverpb."+method)
		for i := 0; i < len(requests) && err == nil; i++ {
			err = stream.SendMsg(requests[i])
		}
	}
	<-ctx.Done()
}

func listMemoryLoads(node *devcluster.Node, token string, firstIndex uint64) []memoryLoad {
	headers := " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n"
	authentication := "AUTH " + token + "\r\n"
	sendText := func(address, text string) func(context.Context, int) {
		return func(ctx context.Context, _ int) { sendAndStall(ctx, address, strings.NewReader(text)) }
	}
	var manyHeaders strings.Builder
	for i := 0; manyHeaders.Len() < 60<<10; i++ {
		fmt.Fprintf(&manyHeaders, "%x:\r\n", i)
	}
	var watchRequests []any
	for i := range 1000 {
		watchRequests = append(watchRequests, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte(formatKey("idle/", i))},
		}})
	}
	megabyte, deleteOps := strings.Repeat("x", 1<<20), strings.Repeat(`{"op":"delete","key":"k"},`, 1000)
	upload := "POST /v1/txn" + headers + "Content-Length: %d\r\n\r\n" + `{"ops":[`
	return []memoryLoad{
		{"unfinished headers", 4, sendText(node.HTTP, "GET /v1/kv/k HTTP/1.1\r\n"+manyHeaders.String())},
		{"stalled scans", 8, sendText(node.HTTP, "GET /v1/scan?prefix=watched/"+headers+"\r\n")},
		{"stalled watches", 8, func(ctx context.Context, number int) {
			path := fmt.Sprint("/v1/watch?prefix=watched/&from_index=", firstIndex+uint64(number%watchedBlockCount))
			sendAndStall(ctx, node.HTTP, strings.NewReader("GET "+path+headers+"\r\n"))
		}},
		{"uploads", 0.25, func(ctx context.Context, number int) {
			text, count := deleteOps, []int{1, 40, 900}[number%3]
			if number%2 == 0 {
				text, count = `{"op":"put","key":"k","value":"`+megabyte+`"},`, []int{1, 12, 200}[number%3]
			}
			sendAndStall(ctx, node.HTTP, repeatText(fmt.Sprintf(upload, len(text)*count+100), text, count, ""))
		}},
		{"unfinished Redis requests", 4,
			sendText(node.RESP, authentication+"GET watched/small\r\n*2\r\n$3\r\nGET\r\n$60000\r\n"+megabyte[:59_000])},
		{"large Redis requests and replies", 0.25, func(ctx context.Context, number int) {
			request := repeatText(authentication+"*121\r\n$4\r\nMSET\r\n",
				"$1\r\nk\r\n$1048576\r\n"+megabyte+"\r\n", 59, "")
			if number%2 == 0 {
				request = repeatText(authentication+"MGET", " "+formatKey("large/", 0),
					[]int{1, 12, 50}[number%3], "\r\n")
			}
			sendAndStall(ctx, node.RESP, request)
		}},
		{"idle etcd watches", 0.1, func(ctx context.Context, _ int) {
			callEtcdAndStall(ctx, node.Etcd, token, "Watch/Watch", 1, watchRequests...)
		}},
		{"stalled etcd watches", 0.1, func(ctx context.Context, number int) {
			callEtcdAndStall(ctx, node.Etcd, token, "Watch/Watch", 100, &pb.WatchRequest{
				RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
					Key: []byte("watched/"), RangeEnd: []byte("watched0"),
					StartRevision: int64(firstIndex) + int64(number%watchedBlockCount),
				}},
			})
		}},
		{"stalled etcd reads", 0.1, func(ctx context.Context, number int) {
			prefix := []string{"large", "watched"}[number%2]
			callEtcdAndStall(ctx, node.Etcd, token, "KV/Range", 100,
				&pb.RangeRequest{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), Serializable: true})
		}},
	}
}

func runMemoryLoads(ctx context.Context, duration time.Duration, loads ...memoryLoad) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var clients sync.WaitGroup
	for _, load := range loads {
		// The bound keeps both processes within the usual limit on open files.
		for number := range min(int(load.clientsPerMiB*float64(*memoryMiB)), 14_000) / len(loads) {
			clients.Go(func() { load.runClient(ctx, number) })
		}
	}
	clients.Wait()
}

// writeLoadedData returns the index of the first block under "watched/".
func writeLoadedData(t *testing.T, writer *client.Client) (firstIndex uint64) {
	putValue := func(key string, size int) uint64 {
		index, err := writer.Put(t.Context(), key, []byte(strings.Repeat(formatValue(size, 1), size/100)))
		testutil.RequireNoError(t, err)
		return index
	}
	for i := range largeValueCount {
		putValue(formatKey("large/", i), largeValueSize)
	}
	firstIndex = putValue("watched/small", 50_000) + 1
	for i := range watchedBlockCount {
		putValue(formatKey("watched/", i), blockValueSize)
	}
	return firstIndex
}

func TestNoClientTakesANodePastItsMemoryLimit(t *testing.T) {
	cluster := testcluster.Start(t, 1, 0)
	node := cluster.Nodes[0]
	limitMemory(t, node, *memoryMiB)
	loads := listMemoryLoads(node, cluster.AdminToken, writeLoadedData(t, cluster.NewClient()))
	checkLoads := func(name string, duration time.Duration, loads ...memoryLoad) {
		t.Run(name, func(t *testing.T) {
			if *memoryLoadDuration > 0 { // Each load is measured from an empty heap.
				restartNode(t, node)
			}
			peakSize := trackPeakMemory(node)
			runMemoryLoads(t.Context(), duration, loads...)
			if readAnonymousMemory(node.PID) == 0 {
				<-node.Exited()
				t.Errorf("the node has ended with %s", node.DescribeExit())
				testcluster.StartNodes(t, node)
			} else if size := peakSize.Load() >> 20; int(size) > *memoryMiB {
				t.Errorf("the node took %d MiB, expected at most %d", size, *memoryMiB)
			} else {
				t.Logf("the node took %d of %d MiB", size, *memoryMiB)
			}
			testcluster.WaitUntil(t, "the node serves a large read again", func() bool {
				request, _ := http.NewRequest(http.MethodGet, "http://"+node.HTTP+"/v1/kv/"+formatKey("large/", 0), nil)
				request.Header.Set("Authorization", "Bearer "+cluster.AdminToken)
				response, err := testutil.HTTPClient.Do(request)
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
		})
	}
	for _, load := range loads {
		if *memoryLoadDuration > 0 {
			checkLoads(load.name, *memoryLoadDuration, load)
		}
	}
	checkLoads("all together", max(2**memoryLoadDuration, 3*time.Second), loads...)
}

// limitMemory restarts node under the limit of -memory-mib.
func limitMemory(t *testing.T, node *devcluster.Node, limitMiB int) {
	prefix := []string{"env", "EPILOG_MEMORY_LIMIT_MIB=" + strconv.Itoa(limitMiB)}
	if *memoryCgroup != "" {
		prefix = []string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(*memoryCgroup, "cgroup.procs")}
	}
	node.Command = slices.Concat(prefix, node.Command)
	restartNode(t, node)
}

// The leader marks checkpoints by its own memory, which is far larger. Keys take the memory that no file can replace.
func TestNoWriterTakesAReplicaPastItsMemoryLimit(t *testing.T) {
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	limitMemory(t, replica, *memoryMiB)
	peakSize := trackPeakMemory(replica)
	padding, writtenCount := strings.Repeat("k", *memoryKeySize), *memoryMiB<<20*5/4/(*memoryKeySize+100)
	importLines(t, cluster, func(output io.Writer) error {
		buffered := bufio.NewWriter(output)
		for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(writtenCount) {
			fmt.Fprintf(buffered, `{"key":"%s%s","value":"%s"}`+"\n", formatKey(rulePrefix, number), padding,
				formatValue(number, 1))
		}
		return buffered.Flush()
	})
	lastIndex, err := cluster.NewClient(cluster.Nodes[0]).Put(t.Context(), "last", nil)
	testutil.RequireNoError(t, err)
	logDuration(t, "the replica follows", func() {
		testcluster.WaitUntil(t, "the replica has the last write", func() bool {
			return readMetric(t, replica, "epilog_applied_index") >= float64(lastIndex)
		})
	})
	if size := peakSize.Load() >> 20; int(size) > *memoryMiB {
		t.Errorf("the replica took %d MiB, expected at most %d", size, *memoryMiB)
	} else {
		t.Logf("the replica took %d of %d MiB for %d keys", size, *memoryMiB, writtenCount)
	}
	cluster.RequireSuccess("verify")
}

func TestNoTransactionTakesAReplicaPastItsMemoryLimit(t *testing.T) {
	const limitMiB, keySize, keyCount = 128, 2000, 70_000
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	limitMemory(t, replica, limitMiB)
	peakSize := trackPeakMemory(replica)
	var lines strings.Builder
	for number := range keyCount {
		fmt.Fprintf(&lines, `{"key":"%s%s","value":"1"}`+"\n",
			formatKey(rulePrefix, number), strings.Repeat("k", keySize))
	}
	cluster.RequireSuccess("import", cluster.WriteFile("keys.jsonl", lines.String()), "--wait", "--timeout", "3m")
	if size := peakSize.Load() >> 20; size > limitMiB {
		t.Errorf("the replica took %d MiB, expected at most %d", size, limitMiB)
	} else {
		t.Logf("the replica took %d of %d MiB", size, limitMiB)
	}
}
