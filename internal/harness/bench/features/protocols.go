package features

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const (
	// maxScanCount is the number of calls of a scan of a small input.
	maxScanCount = 300
	// writeCount is the number of calls of a write, each of which waits for its commit.
	writeCount = 200
	// concurrentScanCount scans run at once in the concurrent cases.
	concurrentScanCount = 8
)

func (b *benchmark) sendHTTP(ctx context.Context, method, address, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+b.cluster.AdminToken)
	return b.httpClient.Do(request)
}

// callHTTP returns the body, and an error unless the status is 200.
func (b *benchmark) callHTTP(ctx context.Context, method, address, path string, body []byte) ([]byte, error) {
	response, err := b.sendHTTP(ctx, method, address, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: status %d: %s", method, path, response.StatusCode, answer)
	}
	return answer, err
}

func runConcurrently(call func(int) error) func(int) error {
	return func(iteration int) error {
		var group errgroup.Group
		for range concurrentScanCount {
			group.Go(func() error { return call(iteration) })
		}
		return group.Wait()
	}
}

// readIndexHeader returns a header of the answer for one route.
func (b *benchmark) readIndexHeader(ctx context.Context, name string) int64 {
	response, err := b.sendHTTP(ctx, http.MethodHead, b.replica.HTTP, "/v1/kv/"+b.routes[0].Key, nil)
	var index int64
	if err == nil {
		defer response.Body.Close()
		index, err = strconv.ParseInt(response.Header.Get(name), 10, 64)
	}
	b.err = errors.Join(b.err, err)
	return index
}

func (b *benchmark) measureHTTP(ctx context.Context) {
	get := func(path string) ([]byte, error) { return b.callHTTP(ctx, http.MethodGet, b.replica.HTTP, path, nil) }
	countKeys := func(answer []byte) int { return bytes.Count(answer, []byte(`"key":`)) }
	scanCount := b.chooseScanCount()
	b.measure("http-get", requestCount, func(i int) error {
		value, err := get("/v1/kv/" + b.getRoute(i).Key)
		return checkEqual(string(value), b.getRoute(i).Value, err)
	})
	b.measure("http-read16", requestCount, func(i int) error {
		keys, _ := b.getBatch(i)
		body, _ := json.Marshal(map[string]any{"keys": keys}) // Strings cannot fail.
		answer, err := b.callHTTP(ctx, http.MethodPost, b.replica.HTTP, "/v1/read", body)
		return checkEqual(countKeys(answer), batchSize, err)
	})
	b.measure("http-authorize", requestCount, func(i int) error {
		_, err := get("/v1/authorize?deny=" + blockPrefix + "&address=" + b.getAddress(i, 1))
		return err
	})
	scan := func(int) error {
		answer, err := get("/v1/scan?limit=1000000&prefix=" + poolPrefix)
		return checkEqual(countKeys(answer), b.keyCount, err)
	}
	b.measure("http-scan", scanCount, scan)
	b.measure("http-scan-concurrent", scanCount, runConcurrently(scan))
	b.measure("http-scan-pages", scanCount, func(int) error {
		count := 0
		for query := ""; ; {
			answer, err := get("/v1/scan?prefix=" + poolPrefix + query)
			_, rest, hasCursor := bytes.Cut(answer, []byte(`"cursor":"`))
			if count += countKeys(answer); !hasCursor {
				return checkEqual(count, b.keyCount, err)
			}
			cursor, _, _ := bytes.Cut(rest, []byte{'"'})
			query = "&cursor=" + string(cursor)
		}
	})
	fromIndex := strconv.FormatInt(b.readIndexHeader(ctx, "Epilog-Mod-Index"), 10)
	b.measure("http-watch-replay", scanCount, func(int) error {
		path := "/v1/watch?prefix=" + routePrefix + "&from_index=" + fromIndex
		response, err := b.sendHTTP(ctx, http.MethodGet, b.replica.HTTP, path, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		line, err := readTransactionLine(bufio.NewReader(response.Body))
		return checkEqual(countKeys(line), b.keyCount, err)
	})
	b.measure("watch-replay", commandCount, func(int) error {
		return b.checkCommand(ctx, "pool-", b.keyCount, "watch", routePrefix, "--from-index", fromIndex, "-n", "1")
	})
	put := func(i int) error {
		_, err := b.callHTTP(ctx, http.MethodPut, b.replica.HTTP, fmt.Sprint("/v1/kv/live/", i), []byte("value"))
		return err
	}
	b.measure("http-put", writeCount, put)
	const watcherCount = 50
	var streams []*bufio.Reader
	for range watcherCount {
		response, err := b.sendHTTP(ctx, http.MethodGet, b.replica.HTTP, "/v1/watch?prefix=live/w", nil)
		if b.err = errors.Join(b.err, err); err != nil {
			return
		}
		defer response.Body.Close()
		streams = append(streams, bufio.NewReader(response.Body))
	}
	b.measure("http-watch-50", writeCount, func(i int) error {
		key := fmt.Sprint("live/w", i)
		_, err := b.callHTTP(ctx, http.MethodPut, b.replica.HTTP, "/v1/kv/"+key, []byte("value"))
		for j := 0; j < len(streams) && err == nil; j++ {
			line, readErr := readTransactionLine(streams[j])
			err = checkEqual(bytes.Contains(line, []byte(strconv.Quote(key))), true, readErr)
		}
		return err
	})
}

// readTransactionLine skips the progress lines of a watch.
func readTransactionLine(stream *bufio.Reader) ([]byte, error) {
	for {
		if line, err := stream.ReadBytes('\n'); err != nil || !bytes.Contains(line, []byte(`"progress":true`)) {
			return line, err
		}
	}
}

func (b *benchmark) measureRedis(ctx context.Context) {
	client := redis.NewClient(&redis.Options{Addr: b.replica.RESP, Password: b.cluster.AdminToken, ReadTimeout: -1})
	defer client.Close()
	scanCount := b.chooseScanCount()
	b.measure("redis-get", requestCount, func(i int) error {
		value, err := client.Get(ctx, b.getRoute(i).Key).Result()
		return checkEqual(value, b.getRoute(i).Value, err)
	})
	b.measure("redis-get-pipeline1000", maxScanCount, func(i int) error {
		const count = 1000
		pipeline := client.Pipeline()
		for j := range count {
			pipeline.Get(ctx, b.getRoute(i*count+j).Key)
		}
		replies, err := pipeline.Exec(ctx)
		for j := 0; j < count && err == nil; j++ {
			err = checkEqual(replies[j].(*redis.StringCmd).Val(), b.getRoute(i*count+j).Value, nil)
		}
		return err
	})
	b.measure("redis-mget16", requestCount, func(i int) error {
		keys, expected := b.getBatch(i)
		values, err := client.MGet(ctx, keys...).Result()
		return checkEqual(fmt.Sprint(values...), expected, err)
	})
	b.measure("redis-sismember", requestCount, func(i int) error {
		isMember, err := client.SIsMember(ctx, blockPrefix, b.getAddress(i%b.keyCount, i%2)).Result()
		return checkEqual(isMember, i%2 == 0, err)
	})
	measureCount := func(name string, getCount func() (int, error)) {
		b.measure(name, scanCount, func(int) error {
			count, err := getCount()
			return checkEqual(count, b.keyCount, err)
		})
	}
	countScanned := func(command *redis.ScanCmd) (count int, err error) {
		iterator := command.Iterator()
		for range iterator.Vals(ctx) {
			count++
		}
		return count, iterator.Err()
	}
	countStrings := func(command *redis.StringSliceCmd) (int, error) { return len(command.Val()), command.Err() }
	measureCount("redis-scan", func() (int, error) { return countScanned(client.Scan(ctx, 0, routePrefix+"*", 100)) })
	measureCount("redis-sscan", func() (int, error) {
		return countScanned(client.SScan(ctx, blockPrefix, 0, "", 1000))
	})
	measureCount("redis-keys", func() (int, error) { return countStrings(client.Keys(ctx, "r*.com")) })
	measureCount("redis-smembers", func() (int, error) { return countStrings(client.SMembers(ctx, blockPrefix)) })
	measureCount("redis-scard", func() (int, error) {
		count, err := client.SCard(ctx, blockPrefix).Result()
		return int(count), err
	})
	measureCount("redis-hgetall", func() (int, error) {
		fields, err := client.HGetAll(ctx, poolPrefix).Result()
		return len(fields), err
	})
	b.measure("redis-set", writeCount, func(i int) error { return client.Set(ctx, fmt.Sprint("set/", i), i, 0).Err() })
	type memberCommand func(context.Context, string, ...any) *redis.IntCmd
	// measureMembers adds or removes memberCount members in each call.
	measureMembers := func(name string, count, memberCount int, call memberCommand) {
		b.measure(name, count, func(i int) error {
			members := make([]any, memberCount)
			for j := range members {
				members[j] = b.getAddress(j, i)
			}
			changedCount, err := call(ctx, fmt.Sprint("members", memberCount), members...).Result()
			return checkEqual(int(changedCount), memberCount, err)
		})
	}
	measureMembers("redis-sadd", writeCount, 1, client.SAdd)
	measureMembers("redis-sadd-srem", writeCount, 1, client.SRem)
	const maxMemberCount = 10_000 // The limit of one command.
	memberCount := min(maxMemberCount, b.keyCount/10)
	measureMembers("redis-sadd-many", commandCount, memberCount, client.SAdd)
	measureMembers("redis-sadd-many-srem", commandCount, memberCount, client.SRem)
}

func (b *benchmark) measureEtcd(ctx context.Context) {
	const maxMessageSize = 1 << 30
	connection, err := grpc.NewClient(b.voter.Etcd, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize)))
	if b.err = err; err != nil {
		return
	}
	defer connection.Close()
	ctx = metadata.AppendToOutgoingContext(ctx, "token", b.cluster.AdminToken)
	client, scanCount := etcdserverpb.NewKVClient(connection), b.chooseScanCount()
	getEnd := func(prefix string) []byte { return []byte(strings.TrimSuffix(prefix, "/") + "0") }
	b.measure("etcd-get", requestCount, func(i int) error {
		response, err := client.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(b.getRoute(i).Key)})
		if err := checkEqual(len(response.GetKvs()), 1, err); err != nil {
			return err
		}
		return checkEqual(string(response.Kvs[0].Value), b.getRoute(i).Value, nil)
	})
	buildScan := func(request *etcdserverpb.RangeRequest, expectedCount int) func(int) error {
		request.Key, request.RangeEnd, request.Serializable = []byte(poolPrefix), getEnd(poolPrefix), true
		return func(int) error {
			response, err := client.Range(ctx, request)
			return checkEqual([2]int{len(response.GetKvs()), int(response.GetCount())},
				[2]int{expectedCount, b.keyCount}, err)
		}
	}
	scan := buildScan(&etcdserverpb.RangeRequest{}, b.keyCount)
	b.measure("etcd-scan", scanCount, scan)
	b.measure("etcd-scan-concurrent", scanCount, runConcurrently(scan))
	b.measure("etcd-scan-keys", scanCount, buildScan(&etcdserverpb.RangeRequest{KeysOnly: true}, b.keyCount))
	b.measure("etcd-scan-limit16", scanCount, buildScan(&etcdserverpb.RangeRequest{Limit: batchSize}, batchSize))
	b.measure("etcd-count", scanCount, buildScan(&etcdserverpb.RangeRequest{CountOnly: true}, 0))
	create := &etcdserverpb.WatchCreateRequest{
		Key: []byte(routePrefix), RangeEnd: getEnd(routePrefix),
		StartRevision: b.readIndexHeader(ctx, "Epilog-Mod-Index"),
	}
	b.measure("etcd-watch-replay", scanCount, func(int) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := etcdserverpb.NewWatchClient(connection).Watch(ctx)
		if err == nil {
			err = stream.Send(&etcdserverpb.WatchRequest{
				RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create},
			})
		}
		count := 0
		for err == nil && count < b.keyCount {
			response, receiveErr := stream.Recv()
			count, err = count+len(response.GetEvents()), checkEqual(response.GetCanceled(), false, receiveErr)
		}
		return checkEqual(count, b.keyCount, err)
	})
	b.measure("etcd-put", writeCount, func(i int) error {
		_, err := client.Put(ctx, &etcdserverpb.PutRequest{Key: fmt.Append(nil, "etcd/", i), Value: []byte("value")})
		return err
	})
}
