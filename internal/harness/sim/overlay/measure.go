package overlay

import (
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

// drainTimeout is how long the blocks of a measurement may take after its end.
const drainTimeout = 30 * time.Second

// Report has the figures of one measurement. Traffic figures cover the nodes that
// ran throughout it.
type Report struct {
	// The percentiles of the time from the first voter's commit until the last replica has applied.
	P50, P99, Max time.Duration
	// PayloadRatio and WireRatio are the bytes that the mean replica received for
	// each log byte, without and with simnet.PacketOverhead.
	PayloadRatio, WireRatio float64
	// MaxWireRatio is WireRatio at the replica that received most.
	MaxWireRatio float64
	// The wire bytes that the busiest node sent for each log byte.
	MaxReplicaEgress, MaxVoterEgress float64
	// The datagrams that the mean replica sent each second.
	DatagramRate, ControlRate float64
	// RepairFraction is the fraction of received blocks that a pull completed.
	RepairFraction float64
	// GraftCount and JumpCount are fleet totals.
	GraftCount, JumpCount uint64
	// MaxStaleness is the largest reported bound, and SlowestRecovery the longest
	// time from a start until the node was current.
	MaxStaleness, SlowestRecovery time.Duration
}

type nodeSample struct {
	gossip.Counters
	core                   *gossip.Core
	wireSent, wireReceived int64
}

func (f *Fleet) sampleNodes() []nodeSample {
	samples := make([]nodeSample, len(f.Nodes))
	for i, node := range f.Nodes {
		if node.Core != nil {
			samples[i] = nodeSample{node.Core.Stats().Counters, node.Core, node.Host.BytesSent, node.Host.BytesReceived}
		}
	}
	return samples
}

// Measure runs for duration, and then until the blocks of that time have arrived.
func (f *Fleet) Measure(duration time.Duration) (Report, error) {
	f.maxStaleness, f.slowestRecovery = 0, 0
	firstCommit, before := len(f.commits), f.sampleNodes()
	f.RunFor(duration)
	commits, after := f.commits[firstCommit:], f.sampleNodes()
	if len(commits) == 0 || !f.WaitForHead(drainTimeout) {
		return Report{}, fmt.Errorf("seed %d: %d commits did not reach the fleet within %v", f.config.Seed,
			len(commits), drainTimeout)
	}
	var latencies []time.Duration
	var logBytes float64
	for _, c := range commits {
		latencies = append(latencies, c.lastAppliedAt-c.time)
		logBytes += float64(len(c.block.Bytes()))
	}
	slices.Sort(latencies)
	report := Report{
		P50: latencies[len(latencies)/2], P99: latencies[len(latencies)*99/100], Max: latencies[len(latencies)-1],
		MaxStaleness: f.maxStaleness, SlowestRecovery: f.slowestRecovery,
	}
	f.addTraffic(&report, before, after, logBytes, duration)
	return report, f.Err()
}

func (f *Fleet) addTraffic(report *Report, before, after []nodeSample, logBytes float64, duration time.Duration) {
	var replicaCount, blockCount float64
	for i, end := range after {
		start := before[i]
		if end.core == nil || end.core != start.core {
			continue
		}
		report.GraftCount += end.Grafts - start.Grafts
		report.JumpCount += end.Jumps - start.Jumps
		egress := float64(end.wireSent-start.wireSent) / logBytes
		if f.Nodes[i].Info.Role == peer.Voter {
			report.MaxVoterEgress = max(report.MaxVoterEgress, egress)
			continue
		}
		replicaCount++
		blockCount += float64(end.BlocksReceived - start.BlocksReceived)
		report.MaxReplicaEgress = max(report.MaxReplicaEgress, egress)
		report.MaxWireRatio = max(report.MaxWireRatio, float64(end.wireReceived-start.wireReceived)/logBytes)
		report.PayloadRatio += float64(end.BytesReceived - start.BytesReceived)
		report.WireRatio += float64(end.wireReceived - start.wireReceived)
		report.DatagramRate += float64(end.DatagramsSent - start.DatagramsSent)
		report.ControlRate += float64(end.ControlDatagramsSent - start.ControlDatagramsSent)
		report.RepairFraction += float64(end.BlocksRepaired - start.BlocksRepaired)
	}
	report.PayloadRatio /= replicaCount * logBytes
	report.WireRatio /= replicaCount * logBytes
	report.DatagramRate /= replicaCount * duration.Seconds()
	report.ControlRate /= replicaCount * duration.Seconds()
	report.RepairFraction /= blockCount
}
