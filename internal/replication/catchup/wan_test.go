package catchup

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

var keyCount = flag.Uint64("keys", 5000, "number of keys in TestCatchUpOverLossyLinks")

const linkBytesPerSecond = 25_000_000

// TestCatchUpOverLossyLinks runs real Runners, stores and transports in virtual
// time, on 200 Mbit/s links with 5% loss. It logs the time that they would need
// with unlimited CPU and disk.
func TestCatchUpOverLossyLinks(t *testing.T) {
	tests := []struct {
		name, sourceRegion string
		receiverCount      int
		needsSnapshot      bool
	}{
		{"near log", "near", 1, false},
		{"far log", "far", 1, false},
		{"near snapshot", "near", 1, true},
		{"far snapshot", "far", 1, true},
		{"region snapshot", "far", 10, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			virtualtime.RunTest(t, func(t *testing.T) {
				data := dataset.Dataset{Seed: 1, KeyCount: *keyCount, MeanItemSize: 750}
				cluster := startLossyCluster(t, data, test.sourceRegion, test.needsSnapshot)
				var receivers []*testNode
				for range test.receiverCount {
					receivers = append(receivers, cluster.addRegionalNode("near", t.TempDir()))
				}
				for _, receiver := range receivers {
					receiver.useSources(cluster.nodes...)
				}
				start := time.Now()
				cluster.waitUntil("the receivers are current", func() bool {
					cluster.commitReferenceLoad(data)
					return !slices.ContainsFunc(receivers, func(n *testNode) bool {
						return n.store.Head() != cluster.chain.Head
					})
				})
				floor := float64(receivers[0].Stats().Receiver.ReceivedBytes) / linkBytesPerSecond
				t.Logf("%s: current after %v, %.2fx the floor of %.2f s", test.name, time.Since(start),
					time.Since(start).Seconds()/floor, floor)
				if digestState(receivers[0].store) != digestState(cluster.nodes[0].store) {
					t.Error("the receiver has a different state")
				}
			})
		})
	}
}

// startLossyCluster starts four sources that hold data as a checkpoint, or a
// tenth as many changes as a log. A round trip takes 20 ms, or 200 ms to "far".
func startLossyCluster(t *testing.T, data dataset.Dataset, sourceRegion string, hasCheckpoint bool) *testCluster {
	network := transporttest.NewNetwork(t)
	network.SetConditions(transporttest.Conditions{Loss: 0.05, Delay: 10 * time.Millisecond})
	cluster := newClusterOnNetwork(t, func(info peer.Info) *transport.Endpoint {
		endpoint, link := network.Listen(info.Name, info.Role),
			transporttest.Link{BitsPerSecond: 8 * linkBytesPerSecond, Buffer: 50 * time.Millisecond}
		if info.Region == "far" {
			link.Delay = 90 * time.Millisecond
		}
		network.SetLink(endpoint.LocalAddress(), link)
		return endpoint
	})
	cluster.linkBytesPerSecond = linkBytesPerSecond
	template := t.TempDir()
	if hasCheckpoint {
		cluster.chain.Head = block.Position{History: 2, Sequence: 1, Index: 2}
		requireNoError(t,
			store.Create(filepath.Join(template, "store"), cluster.chain.Head, cluster.chain.Time,
				func(yield func(kv.Space, kv.Item) bool) {
					data.GenerateItems()(func(key, value []byte) bool {
						return yield(kv.User, kv.Item{Key: key, Value: value, ModIndex: 2, CreateIndex: 2, Version: 1})
					})
				}))
	}
	for range 4 {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS(template)))
		cluster.addRegionalNode(sourceRegion, directory)
	}
	if manifest, found := cluster.nodes[0].store.NewestCheckpoint(); found {
		cluster.commitBody(&block.Body{
			Certificate: &block.CheckpointAttestation{Sequence: 1, ManifestHash: manifest.Hash()},
		})
		return cluster
	}
	for range data.KeyCount / 10 / changesPerBlock {
		cluster.commitReferenceLoad(data)
	}
	return cluster
}

func (c *testCluster) addRegionalNode(region, directory string) *testNode {
	node := &testNode{
		info:      peer.Info{Name: fmt.Sprint(region, len(c.nodes)), Role: peer.Replica, Region: region},
		directory: directory,
	}
	c.nodes = append(c.nodes, node)
	c.startNode(node)
	return node
}

// changesPerBlock gives 3,000 changes a second at one block per poll of waitUntil.
const changesPerBlock = 15

func (c *testCluster) commitReferenceLoad(data dataset.Dataset) {
	transaction := block.Transaction{Modifies: true}
	for range changesPerBlock {
		id, version := dataset.NewKeyID(data.DrawRow(c.random), dataset.Initial), c.chain.Head.Index
		value := data.AppendValue(nil, id, version, data.ChooseValueSize(id, version))
		transaction.Ops = append(transaction.Ops, kv.Op{Kind: kv.Put, Key: data.AppendKey(nil, id), Value: value})
	}
	c.commitBody(&block.Body{Transactions: []block.Transaction{transaction}})
}
