// Command etcdreads compares the Range rates of running servers. It alternates between
// them every 200 ms, so that other load on the machine affects them equally.
//
// Usage: etcdreads NAME,ADDRESS,PID,TOKEN...
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	keyCount, valueSize, keysPerTxn = 100_000, 700, 100
	connectionCount, workerCount    = 8, 128
	sliceDuration, slicesPerRun     = 200 * time.Millisecond, 15
	runCount                        = 3
)

type server struct {
	name    string
	process procfs.Proc
	readers []*clientv3.Client
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func formatKey(number uint64) string { return fmt.Sprintf("routes/%08d", number) }

func formatValue(key string) string { return key + strings.Repeat("v", valueSize-len(key)) }

func loadServer(description string) *server {
	fields := strings.Split(description, ",")
	s := &server{name: fields[0], process: requireValue(procfs.NewProc(requireValue(strconv.Atoi(fields[2]))))}
	writer := requireValue(clientv3.New(clientv3.Config{Endpoints: fields[1:2], Username: "any", Password: fields[3]}))
	for first := uint64(0); first < keyCount; first += keysPerTxn {
		ops := make([]clientv3.Op, keysPerTxn)
		for i := range ops {
			key := formatKey(first + uint64(i))
			ops[i] = clientv3.OpPut(key, formatValue(key))
		}
		requireValue(writer.Txn(context.Background()).Then(ops...).Commit())
	}
	for range connectionCount {
		s.readers = append(s.readers, requireValue(clientv3.New(clientv3.Config{Endpoints: fields[1:2]})))
	}
	return s
}

// readKeys reads rangeSize keys at a time for sliceDuration, and checks each answer.
func (s *server) readKeys(rangeSize uint64) (requestCount int64) {
	var workers sync.WaitGroup
	var count atomic.Int64
	deadline := time.Now().Add(sliceDuration)
	for worker := range workerCount {
		workers.Go(func() {
			numbers := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, keyCount-rangeSize)
			for time.Now().Before(deadline) {
				number, options := numbers.Uint64(), []clientv3.OpOption{clientv3.WithSerializable()}
				if rangeSize > 1 {
					options = append(options, clientv3.WithRange(formatKey(number+rangeSize)))
				}
				key := formatKey(number)
				response := requireValue(s.readers[worker%connectionCount].Get(context.Background(), key, options...))
				if len(response.Kvs) != int(rangeSize) || string(response.Kvs[0].Value) != formatValue(key) {
					log.Fatalf("%s returned a wrong answer for %s", s.name, key)
				}
				count.Add(1)
			}
		})
	}
	workers.Wait()
	return count.Load()
}

func (s *server) getCPUSeconds() float64 { return requireValue(s.process.Stat()).CPUTime() }

func compareServers(servers []*server, rangeSize uint64) {
	type total struct{ requestCount, seconds, cpuSeconds float64 }
	totals := make([]total, len(servers))
	for range slicesPerRun {
		for i, s := range servers {
			start, cpuSeconds := time.Now(), s.getCPUSeconds()
			totals[i].requestCount += float64(s.readKeys(rangeSize))
			totals[i].seconds += time.Since(start).Seconds()
			totals[i].cpuSeconds += s.getCPUSeconds() - cpuSeconds
		}
	}
	for i, t := range totals {
		fmt.Printf("%3d keys  %-6s %6.0f/s  %4.0f µs of CPU\n",
			rangeSize, servers[i].name, t.requestCount/t.seconds, 1e6*t.cpuSeconds/t.requestCount)
	}
}

func main() {
	var servers []*server
	for _, description := range os.Args[1:] {
		servers = append(servers, loadServer(description))
	}
	for _, rangeSize := range []uint64{1, 100} {
		for range runCount {
			compareServers(servers, rangeSize)
		}
	}
}
