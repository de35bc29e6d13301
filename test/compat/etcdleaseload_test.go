package compat

import (
	"context"
	"flag"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	benchhost "github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/test/testcluster"
)

var leaseCount = flag.Int("etcd.leases", 20_000, "number of leases in BenchmarkLeaseRenewals")

const (
	renewalInterval, renewedLeaseSeconds = 3 * time.Second, 30
	renewalConnectionCount, roundCount   = 100, 5
)

var logBytesPattern = regexp.MustCompile(`(?m)^epilog_store_log_bytes (\S+)`)

func readLogBytes(b *testing.B, node *devcluster.Node) float64 {
	response, err := testutil.HTTPClient.Get("http://" + node.HTTP + "/metrics")
	testutil.RequireNoError(b, err)
	defer response.Body.Close()
	text := requireValue[[]byte](b)(io.ReadAll(response.Body))
	return requireValue[float64](b)(strconv.ParseFloat(string(logBytesPattern.FindSubmatch(text)[1]), 64))
}

// renewEvenly renews each of ids once in every renewalInterval, on one stream, and returns the latencies.
func renewEvenly(
	ctx context.Context, client *clientv3.Client, ids []int64, start time.Time,
) (latencies []time.Duration, err error) {
	stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	getDueTime := func(i int) time.Time {
		return start.Add(time.Duration(i) * renewalInterval / time.Duration(len(ids)))
	}
	go func() {
		for i := range roundCount * len(ids) {
			time.Sleep(time.Until(getDueTime(i)))
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: ids[i%len(ids)]}) // Recv returns the cause of a failure.
		}
	}()
	for i := range roundCount * len(ids) {
		if response, err := stream.Recv(); response.GetTTL() != renewedLeaseSeconds {
			return nil, fmt.Errorf("renewal %d = %v, %w", i, response, err)
		}
		latencies = append(latencies, time.Since(getDueTime(i)))
	}
	return latencies, nil
}

// BenchmarkLeaseRenewals renews leases, with one key each, through all of five voters. Run it with -benchtime 1x.
// It then kills the leader, renews nothing, and waits for the leases to end.
func BenchmarkLeaseRenewals(b *testing.B) {
	ctx, cluster := b.Context(), testcluster.Start(b, 5, 0)
	leader := waitForLeader(b, cluster, cluster.Nodes)
	measureLeader := func(name string, run func()) {
		start, cpuTime, logBytes := time.Now(), benchhost.ReadCPUTime(leader.PID), readLogBytes(b, leader)
		run()
		seconds := time.Since(start).Seconds()
		b.ReportMetric((benchhost.ReadCPUTime(leader.PID)-cpuTime).Seconds()/seconds, name+"-leader-cores")
		b.ReportMetric((readLogBytes(b, leader)-logBytes)/seconds, name+"-log-B/s")
	}
	var clients []*clientv3.Client
	for i := range renewalConnectionCount {
		clients = append(clients, newEtcdClient(b, cluster.Nodes[i%len(cluster.Nodes)].Etcd, cluster.AdminToken))
	}
	time.Sleep(renewalInterval)
	measureLeader("idle", func() { time.Sleep(2 * renewalInterval) })

	ids, latencies := make([][]int64, len(clients)), make([][]time.Duration, len(clients))
	runClients := func(run func(i int) error) {
		var group errgroup.Group
		for i := range clients {
			group.Go(func() error { return run(i) })
		}
		testutil.RequireNoError(b, group.Wait())
	}
	runClients(func(i int) error {
		for range *leaseCount / len(clients) {
			granted, err := clients[i].Grant(ctx, renewedLeaseSeconds)
			if err == nil {
				ids[i] = append(ids[i], int64(granted.ID))
				_, err = clients[i].Put(ctx, fmt.Sprint("backends/", granted.ID), "10.0.0.1:80",
					clientv3.WithLease(granted.ID))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	survivor := clients[(slices.Index(cluster.Nodes, leader)+1)%len(cluster.Nodes)]
	countKeys := func() (*clientv3.GetResponse, error) {
		return survivor.Get(ctx, "backends/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	}
	before := requireValue[*clientv3.GetResponse](b)(countKeys())
	measureLeader("renewing", func() {
		start := time.Now()
		runClients(func(i int) (err error) {
			offset := time.Duration(i) * renewalInterval / time.Duration(*leaseCount)
			latencies[i], err = renewEvenly(ctx, clients[i], ids[i], start.Add(offset))
			return err
		})
	})
	if after := requireValue[*clientv3.GetResponse](b)(countKeys()); after.Header.Revision != before.Header.Revision {
		b.Fatalf("renewals moved the revision from %d to %d", before.Header.Revision, after.Header.Revision)
	}
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1e3, "p99-ms")

	killTime := time.Now()
	leader.Kill()
	waitForCount := func(maxCount int64) float64 {
		for response, err := countKeys(); err != nil || response.Count > maxCount; response, err = countKeys() {
			time.Sleep(50 * time.Millisecond)
		}
		return time.Since(killTime).Seconds()
	}
	b.ReportMetric(waitForCount(before.Count-1), "first-end-s")
	b.ReportMetric(waitForCount(0), "last-end-s")
}
