package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// BenchmarkScale reports what status and wait cost a replica in us-east. Every site
// runs in this process, on the reference network. Use -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	for _, siteCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint(siteCount), func(b *testing.B) {
			f := startFleet(b, siteCount, 1)
			f.network.SetConditions(transporttest.Conditions{Loss: 0.05})
			for i, node := range f.nodes {
				roundTrip := simnet.RoundTrip(simnet.USEast, simnet.Region(i%simnet.RegionCount))
				f.network.SetLink(node.config.Endpoint.LocalAddress(), transporttest.Link{Delay: roundTrip / 2})
			}
			asked := startAskedNode(f)
			asked.measureCost(b, "first status", asked.getStatus)
			time.Sleep(reportReuse + asked.roster.getSweepDuration())
			asked.measureCost(b, "status", asked.getStatus)
			asked.measureCost(b, "wait", asked.waitForCommit)
			asked.measureCost(b, "verify", asked.verifyState)
			b.Run("memory", func(b *testing.B) {
				f.network.NewSocket(asked.config.Endpoint.LocalAddress()) // The sites keep their sessions.
				before := measureLiveHeap()
				asked.stopNode()
				b.ReportMetric((before-measureLiveHeap())/1e6, "MB-retained")
			})

			asked = startAskedNode(f)
			defer asked.stopNode()
			for i := 2; i < siteCount; i += 3 {
				f.nodes[i].config.Endpoint.SetIsolated(true)
			}
			asked.measureCost(b, "first status, a third down", asked.getStatus)
			time.Sleep(reportReuse + asked.roster.getSweepDuration())
			asked.measureCost(b, "status, a third down", asked.getStatus)
		})
	}
}

// askedNode is not on the roster and has no test cleanup, so its memory can be freed.
type askedNode struct {
	*Fleet
	sites *testFleet
}

func startAskedNode(f *testFleet) *askedNode {
	address := f.network.NewAddress()
	endpoint, err := transport.Listen(transport.Config{
		Socket: f.network.NewSocket(address), Credentials: f.network.Credentials("asked", peer.Replica),
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		f.t.Fatal(err)
	}
	f.network.SetLink(address, transporttest.Link{
		BitsPerSecond: 8 * simnet.ReplicaLinkRate, Buffer: 100 * time.Millisecond,
	})
	config := Config{
		Name: "asked", Endpoint: endpoint, Store: f.nodes[0].config.Store, Status: f.nodes[0].config.Status,
	}
	return &askedNode{Fleet: New(config), sites: f}
}

func (n *askedNode) stopNode() {
	n.Close()
	n.config.Endpoint.Close()
	n.Fleet = nil
}

func (n *askedNode) getStatus(b *testing.B) (responseSize int) {
	status, _ := n.GetStatus(b.Context(), apitypes.StatusQuery{})
	currentCount := 0
	for _, described := range status.Sites {
		if described.State == apitypes.SiteCurrent {
			currentCount++
		}
	}
	b.ReportMetric(float64(currentCount), "current")
	return len(apitypes.Marshal(status))
}

// waitForCommit makes the calls of `epilog wait` for an index that every site has.
func (n *askedNode) waitForCommit(b *testing.B) (responseSize int) {
	f := n.sites
	f.applyBlock(f.chain.SealOps(blocktest.Put("a", "1")), f.nodes[0])
	for {
		result, err := n.WaitIndex(f.withTimeout(250*time.Millisecond), apitypes.WaitQuery{Index: f.chain.Head.Index})
		if err != nil {
			b.Fatal(err)
		}
		result.KeepOnlyNames()
		responseSize += len(apitypes.Marshal(result))
		if result.Complete {
			return responseSize
		}
	}
}

func (n *askedNode) verifyState(b *testing.B) (responseSize int) {
	result, err := n.VerifyState(b.Context(), everySite, false)
	if err != nil {
		b.Fatal(err)
	}
	for _, digest := range result.Sites {
		if digest.Verdict != apitypes.VerdictEqual {
			b.Errorf("digest %+v, expected an equal one", digest)
		}
	}
	return len(apitypes.Marshal(result))
}

func (n *askedNode) measureCost(b *testing.B, name string, operation func(*testing.B) (responseSize int)) {
	b.Run(name, func(b *testing.B) {
		ctx, cancel := context.WithCancel(b.Context())
		stackGrowth, before := make(chan float64, 1), n.config.Endpoint.Stats()
		go func() { stackGrowth <- measureStackGrowth(ctx) }()
		b.ReportMetric(float64(operation(b))/1e6, "MB-to-client")
		cancel()
		after := n.config.Endpoint.Stats()
		b.ReportMetric(<-stackGrowth/1e6, "MB-stacks")
		b.ReportMetric(float64(after.PacketsSent-before.PacketsSent), "packets-sent")
		b.ReportMetric(float64(after.PacketsReceived-before.PacketsReceived), "packets-received")
		b.ReportMetric(float64(after.BytesSent-before.BytesSent)/1e6, "MB-sent")
		b.ReportMetric(float64(after.BytesReceived-before.BytesReceived)/1e6, "MB-received")
	})
}

func readRuntimeMetric(name string) float64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}

func measureLiveHeap() float64 {
	runtime.GC()
	runtime.GC() // A sync.Pool survives one collection.
	return readRuntimeMetric("/gc/heap/live:bytes")
}

func measureStackGrowth(ctx context.Context) (peak float64) {
	const name = "/memory/classes/heap/stacks:bytes"
	for initial := readRuntimeMetric(name); syncutil.Sleep(ctx, 20*time.Millisecond); {
		peak = max(peak, readRuntimeMetric(name)-initial)
	}
	return peak
}
