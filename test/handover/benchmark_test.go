//go:build linux

package handover_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	keyCount   = flag.Uint64("keys", 4_000_000, "BenchmarkUpgrade: keys of 750 bytes in the store")
	writeRate  = flag.Int("writes", 3000, "BenchmarkUpgrade: puts per second")
	warmUpTime = flag.Duration("warm-up", 20*time.Second, "BenchmarkUpgrade: how long the log grows before a handover")
)

// BenchmarkUpgrade reports the longest wait of any read during the handover of each kind of node. A failed
// read fails it. Run it with -benchtime=1x, and -count for more rounds.
func BenchmarkUpgrade(b *testing.B) {
	installed := newInstallation(b)
	cluster := installed.startCluster(3, 1)
	replica, data := cluster.Nodes[3], dataset.Dataset{Seed: 1, KeyCount: *keyCount, MeanItemSize: 750}
	follower := installed.startFollower(cluster, replica)
	loadDataset(b, cluster.NewClient(), data)
	writeCount, startedAt := startWrites(b, cluster.NewClient(), data), time.Now()
	findLeader := func() *devcluster.Node {
		leader, err := cluster.FindNode(getStatus(b, replica).Leader)
		testutil.RequireNoError(b, err)
		return leader
	}
	for _, row := range []struct {
		name     string
		findNode func() *devcluster.Node
	}{
		{"replica", func() *devcluster.Node { return replica }},
		{"follower", func() *devcluster.Node { return follower }},
		{"leader", findLeader},
	} {
		b.Run(row.name, func(b *testing.B) {
			time.Sleep(*warmUpTime)
			node := row.findNode()
			clients, requestedAt := startLoad(b, time.Millisecond, listReaders(b, node)), time.Now()
			handOver(b, node)
			b.ReportMetric(time.Since(requestedAt).Seconds(), "s-to-hand-over")
			time.Sleep(2 * time.Second) // The first reads of the new program meet page faults.
			clients.stop()
			b.ReportMetric(float64(clients.longestWait.Load())/1e6, "ms-longest-wait")
			b.ReportMetric(float64(writeCount.Load())/time.Since(startedAt).Seconds(), "writes/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func loadDataset(b *testing.B, writer *client.Client, data dataset.Dataset) {
	const batchSize, writerCount = 10_000, 3
	batches := make(chan []client.Op)
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for ops := range batches {
				if _, err := writer.Txn(b.Context(), client.Txn{Ops: ops}); err != nil {
					b.Error(err)
				}
			}
		})
	}
	var ops []client.Op
	for key, value := range data.GenerateItems() {
		ops = append(ops, client.Op{Kind: client.OpPut, Key: string(key), Value: append([]byte(nil), value...)})
		if len(ops) == batchSize {
			batches <- ops
			ops = nil
		}
	}
	if len(ops) > 0 {
		batches <- ops
	}
	close(batches)
	writers.Wait()
	index, err := writer.Put(b.Context(), "loaded", nil)
	testutil.RequireNoError(b, err)
	_, err = writer.WaitFleet(b.Context(), index, testcluster.Timeout)
	testutil.RequireNoError(b, err)
}

// startWrites puts single keys at writeRate until the benchmark ends, and returns their number so far.
func startWrites(b *testing.B, writer *client.Client, data dataset.Dataset) *atomic.Int64 {
	const writerCount = 100
	var count atomic.Int64
	var writers sync.WaitGroup
	b.Cleanup(writers.Wait)
	for seed := range uint64(writerCount) {
		random, interval := rand.New(rand.NewPCG(seed, 0)), writerCount*time.Second/time.Duration(*writeRate)
		writers.Go(func() {
			for due := time.Now().Add(rand.N(interval)); b.Context().Err() == nil; due = due.Add(interval) {
				time.Sleep(time.Until(due))
				id, version := dataset.NewKeyID(data.DrawRow(random), dataset.Initial), uint64(count.Add(1))
				value := data.AppendValue(nil, id, version, data.ChooseValueSize(id, version))
				if _, err := writer.Put(context.Background(), string(data.AppendKey(nil, id)), value); err != nil {
					b.Errorf("a put fails: %v", err)
				}
			}
		})
	}
	return &count
}
