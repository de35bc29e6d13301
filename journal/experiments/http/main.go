// Command http times the HTTP API of a cluster that "epilog dev" started.
//
//	go run ./journal/experiments/http DIR/cluster.json endpoints|put|get|watch|flood
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hulvane/epilog/client"
)

const keyCount = 1_000_000

var (
	ctx                    = context.Background()
	token, leader, replica string
)

func requireSuccess[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func newClient(address string) *client.Client {
	return requireSuccess(client.New(client.Config{Endpoints: []string{address}, Token: token}))
}

func formatKey(i int) string { return fmt.Sprintf("routes/host-%07d.example", i) }

func main() {
	var cluster struct {
		Token string `json:"admin_token"`
		Nodes []struct{ Role, HTTP string }
	}
	requireSuccess(0, json.Unmarshal(requireSuccess(os.ReadFile(os.Args[1])), &cluster))
	token = cluster.Token
	for _, node := range cluster.Nodes {
		if replica = node.HTTP; requireSuccess(newClient(node.HTTP).GetStatus(ctx)).IsLeader {
			leader = node.HTTP
		}
	}
	map[string]func(){"endpoints": timeEndpoints, "put": loadPuts, "get": loadGets, "watch": timeWatchers, "flood": floodValues}[os.Args[2]]()
}

func printMedian(name string, runCount int, run func()) {
	durations := make([]time.Duration, runCount)
	for i := range durations {
		start := time.Now()
		run()
		durations[i] = time.Since(start)
	}
	slices.Sort(durations)
	fmt.Printf("%-36s median %12v  max %12v\n", name, durations[runCount/2].Round(time.Microsecond), durations[runCount-1].Round(time.Microsecond))
}

func timeEndpoints() {
	c := newClient(replica)
	for _, opCount := range []int{100, 10_000, keyCount} {
		ops := make([]client.Op, opCount)
		for i := range ops {
			ops[i] = client.Op{Kind: client.OpPut, Key: formatKey(i), Value: fmt.Appendf(nil, `{"backend":"pool-%d","weight":100}`, rand.Uint32())}
		}
		printMedian(fmt.Sprint("txn of ", opCount), 3, func() { requireSuccess(c.Txn(ctx, client.Txn{Ops: ops})) })
	}
	large, keys := make([]byte, 16<<20), make([]string, 100)
	requireSuccess(rand.NewChaCha8([32]byte{}).Read(large))
	for i := range keys {
		keys[i] = formatKey(rand.IntN(keyCount))
	}
	printMedian("put of 16 MiB", 3, func() { requireSuccess(c.Put(ctx, "large", large)) })
	printMedian("get of 16 MiB", 5, func() { requireSuccess(c.Get(ctx, "large")) })
	printMedian("put", 200, func() { requireSuccess(c.Put(ctx, "block/10.0.0.0/8", nil)) })
	printMedian("get", 1000, func() { requireSuccess(c.Get(ctx, keys[0])) })
	printMedian("linearizable get", 200, func() { requireSuccess(c.Get(ctx, keys[0], client.WithLinearizable())) })
	printMedian("past get", 200, func() { requireSuccess(c.Get(ctx, keys[0], client.WithIndex(c.HighestIndex()-5))) })
	printMedian("read of 100", 200, func() { requireSuccess(c.Read(ctx, keys)) })
	printMedian("prefix match", 200, func() { requireSuccess(c.MatchPrefix(ctx, "routes/", "host-0000001.example/api/v1/users/42")) })
	printMedian("IPv6 match, miss", 200, func() { requireSuccess(c.MatchCIDR(ctx, "block/", netip.MustParseAddr("2001:db8::1"))) })
	printMedian("scan of 100", 200, func() { requireSuccess(c.ScanPage(ctx, "routes/", "", client.WithLimit(100))) })
	printMedian("scan of 1M", 3, func() {
		itemCount := 0
		for page, err := range c.ScanPages(ctx, "routes/") {
			itemCount += len(requireSuccess(page, err).Items)
		}
		if itemCount != keyCount {
			log.Panicf("scanned %d keys, expected %d", itemCount, keyCount)
		}
	})
	printMedian("history of 100", 20, func() { requireSuccess(c.GetHistory(ctx, "block/")) })
	printMedian("history of three 1M txns", 1, func() {
		for index := c.HighestIndex(); index != 0; {
			index = requireSuccess(c.GetHistory(ctx, "routes/", client.WithIndex(index))).NextIndex
		}
	})
	printMedian("status", 100, func() { requireSuccess(c.GetStatus(ctx)) })
	printMedian("fleet status", 20, func() { requireSuccess(c.GetFleetStatus(ctx)) })
	printMedian("put and wait", 50, func() { requireSuccess(c.WaitFleet(ctx, requireSuccess(c.Put(ctx, "a", nil)), time.Minute)) })
	printMedian("verify", 3, func() { fmt.Print(requireSuccess(c.VerifyFleet(ctx, time.Minute)).Verdict, " ") })
	printMedian("members", 20, func() { requireSuccess(c.ListMembers(ctx)) })
	printMedian("create and revoke a token", 20, func() {
		requireSuccess(c.RevokeToken(ctx, requireSuccess(c.CreateToken(ctx, client.Token{Name: "t", Admin: true})).Name))
	})
}

func loadPuts() {
	value := bytes.Repeat([]byte("v"), 100)
	for _, address := range []string{leader, replica} {
		runLoad(address, 500, func(buffer []byte) []byte {
			const format = "PUT /v1/kv/load/%d HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
			return fmt.Appendf(buffer, format, rand.IntN(100_000), token, len(value), value)
		})
	}
}

func loadGets() {
	runLoad(replica, 64, func(buffer []byte) []byte {
		return fmt.Appendf(buffer, "GET /v1/kv/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", formatKey(rand.IntN(keyCount)))
	})
}

// runLoad uses bare connections, because net/http's client costs more than the server.
func runLoad(address string, connectionCount int, appendRequest func([]byte) []byte) {
	const duration = 5 * time.Second
	var group sync.WaitGroup
	latencies, end := make([][]time.Duration, connectionCount), time.Now().Add(duration)
	for i := range latencies {
		group.Go(func() {
			connection := requireSuccess(net.Dial("tcp", address))
			defer connection.Close()
			reader, buffer := bufio.NewReader(connection), make([]byte, 0, 1024)
			for start := time.Now(); start.Before(end); start = time.Now() {
				if requireSuccess(connection.Write(appendRequest(buffer))); readResponse(reader) {
					latencies[i] = append(latencies[i], time.Since(start))
				}
			}
		})
	}
	group.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	fmt.Printf("leader=%t: %.0f successes/s, p50 %v, p99 %v\n", address == leader, float64(len(sorted))/duration.Seconds(), sorted[len(sorted)/2], sorted[len(sorted)*99/100])
}

func readResponse(reader *bufio.Reader) (isSuccess bool) {
	isSuccess, bodySize := bytes.HasPrefix(requireSuccess(reader.ReadSlice('\n')), []byte("HTTP/1.1 200")), 0
	for line := requireSuccess(reader.ReadSlice('\n')); len(line) > 2; line = requireSuccess(reader.ReadSlice('\n')) {
		if value, found := bytes.CutPrefix(line, []byte("Content-Length: ")); found {
			bodySize = requireSuccess(strconv.Atoi(string(bytes.TrimSpace(value))))
		}
	}
	requireSuccess(reader.Discard(bodySize))
	return isSuccess
}

func timeWatchers() {
	const watcherCount = 10_000
	c := newClient(replica)
	firstIndex, received := requireSuccess(c.Put(ctx, "watched/a", nil)), make(chan struct{}, watcherCount)
	for range watcherCount {
		go func() {
			for event, err := range c.Watch(ctx, "watched/", firstIndex) {
				if !requireSuccess(event, err).Progress {
					received <- struct{}{}
				}
			}
		}()
	}
	waitForAll := func() {
		for range watcherCount {
			<-received
		}
	}
	printMedian("open 10,000 watches", 1, waitForAll)
	printMedian("put until all have it", 20, func() {
		requireSuccess(c.Put(ctx, "watched/a", nil))
		waitForAll()
	})
}

// floodValues sends 1.6 GB of puts at once, and times small ones meanwhile.
func floodValues() {
	var group sync.WaitGroup
	c, value := newClient(replica), make([]byte, 16<<20)
	for range 100 {
		group.Go(func() { requireSuccess(c.Put(ctx, "large", value)) })
	}
	printMedian("small put during the flood", 100, func() { requireSuccess(c.Put(ctx, "a", nil)) })
	printMedian("rest of the flood", 1, group.Wait)
}
