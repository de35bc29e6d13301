package faults

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/netem"
)

const (
	// The rated load is ratedBatchRate transactions a second. Its values compress to a quarter.
	ratedBatchRate, ratedBatchSize, ratedValueSize, ratedRandomPercent = 50, 60, 720, 36
	// narrowLinkFactor is the link's rate over what the site receives at the rated load.
	narrowLinkFactor = 1.25
	// floodDuration covers the first overshoot and several later rounds of feedback.
	floodDuration = 12 * time.Second
)

// startRatedLoad offers multiple times the rated load at the voters, open-loop. stop returns the
// number of calls with each error code.
func (r *run) startRatedLoad(multiple int) (stop func() map[string]int) {
	const keyCount = 30_000
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	var mutex sync.Mutex
	counts, start := map[string]int{}, time.Now()
	interval := time.Second / time.Duration(multiple*ratedBatchRate)
	group.Go(func() {
		for i := 0; syncutil.Sleep(ctx, time.Until(start.Add(time.Duration(i)*interval))); i++ {
			group.Go(func() {
				call := r.workload.PutValues(r.voters[i%len(r.voters)].getEndpoint(), i*ratedBatchSize%keyCount,
					ratedBatchSize, ratedValueSize, ratedRandomPercent, bulkTimeout)
				mutex.Lock()
				defer mutex.Unlock()
				counts[call.ErrorCode]++
			})
		}
	})
	return func() map[string]int {
		cancel()
		group.Wait()
		return counts
	}
}

// narrowLink limits the link of n to narrowLinkFactor times what it receives now, and returns that rate.
func (r *run) narrowLink(n *node) (bitsPerSecond int64) {
	r.runLoad(observationDuration) // Parity adapts to the loss.
	host, start := r.network.Host(n.hostIndex), time.Now()
	initialCount := host.CountReceivedBytes()
	r.runLoad(observationDuration)
	bitsPerSecond = int64(narrowLinkFactor * 8 * float64(host.CountReceivedBytes()-initialCount) /
		time.Since(start).Seconds())
	r.logEvent("limit the link of %s to %.1f Mbit/s", n, float64(bitsPerSecond)/1e6)
	host.SetLinkRate(bitsPerSecond)
	return bitsPerSecond
}

func (r *run) removePacketLoss() {
	r.network.UpdatePaths(func(_, _ int, path *netem.Path) { path.Loss = 0 })
}

// floodNarrowLink requires a site to stay fresh through a sudden flood, and through a large transaction.
func floodNarrowLink(r *run) {
	defer r.workload.PauseWrites()()
	site := r.replicas[1]
	stopRatedLoad := r.startRatedLoad(1)
	defer stopRatedLoad()
	linkRate := r.narrowLink(site)
	r.setImpaired(true)
	r.expectFreshReads(observationDuration, site)
	if counts := stopRatedLoad(); len(counts) > 1 {
		r.reportFailure("the error codes of the rated load were %v, expected only commits", counts)
	}

	stopFlood := r.startRatedLoad(8)
	defer stopFlood()
	r.expectFreshReads(floodDuration, site)
	r.logEvent("widen the link until the limits have risen, and then narrow it again")
	r.network.Host(site.hostIndex).SetLinkRate(0)
	r.runLoad(floodDuration)
	r.network.Host(site.hostIndex).SetLinkRate(linkRate)
	r.expectFreshReads(floodDuration, site)
	r.logEvent("the error codes of the flood were %v", stopFlood())

	defer r.startRatedLoad(1)()
	r.runLoad(observationDuration)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		r.workload.PutValues(r.voters[0].getEndpoint(), 0, 10_000, ratedValueSize, 100, floodDuration)
	})
	r.expectFreshReads(floodDuration, site)
	r.network.Host(site.hostIndex).SetLinkRate(0)
}

// narrowLinkDuringStaging requires a site to stay fresh if its link narrows while the window is at its largest.
func narrowLinkDuringStaging(r *run) {
	// The window has reached its limit after a fifth of rampSize.
	const rampSize = 20_000_000
	r.narrowLinkAfterBytes(rampSize, 0)
}

// narrowLinkAtPrefetchStart narrows the link while it carries both a full window and the first attachments.
func narrowLinkAtPrefetchStart(r *run) {
	const receivedSize, rampValueCount = 3_500_000, 30_000
	r.narrowLinkAfterBytes(receivedSize, rampValueCount)
}

// narrowLinkAfterBytes narrows a site's link once it has received receivedSize bytes of a large transaction.
// An earlier one of rampValueCount values, unless that is 0, lets the window grow first.
func (r *run) narrowLinkAfterBytes(receivedSize uint64, rampValueCount int) {
	const valueCount = 60_000
	defer r.workload.PauseWrites()()
	defer r.startRatedLoad(1)()
	site := r.replicas[1]
	host, linkRate := r.network.Host(site.hostIndex), r.narrowLink(site)
	r.logEvent("widen the link, and narrow it again during a large transaction")
	host.SetLinkRate(0)
	r.setImpaired(true)
	r.runLoad(observationDuration)

	putValues := func(count int) {
		call := r.workload.PutValues(r.voters[0].getEndpoint(), 0, count, ratedValueSize, 100, bulkTimeout)
		if call.ErrorCode != "" {
			r.reportFailure("the large transaction gave %s: %s", call.ErrorCode, call.ErrorMessage)
		}
	}
	if rampValueCount > 0 {
		putValues(rampValueCount)
		r.runLoad(observationDuration)
	}
	var group sync.WaitGroup
	defer group.Wait()
	initialCount := host.CountReceivedBytes()
	group.Go(func() { putValues(valueCount) })
	r.waitUntil(bulkTimeout, site.Name+" has received a part of it", func() bool {
		return host.CountReceivedBytes()-initialCount > receivedSize
	})
	host.SetLinkRate(linkRate)
	defer host.SetLinkRate(0)
	r.expectFreshReads(floodDuration, site)
}

// floodSiteWithoutVoters requires the same of a site that is alone in its region and reaches no voter.
func floodSiteWithoutVoters(r *run) {
	defer r.workload.PauseWrites()()
	site := r.replicas[1]
	r.breakLinks(site, r.voters...)
	defer r.healNetwork()
	stopRatedLoad := r.startRatedLoad(1)
	defer stopRatedLoad()
	r.narrowLink(site)
	defer r.network.Host(site.hostIndex).SetLinkRate(0)
	r.expectFreshReads(observationDuration, site)
	stopRatedLoad()
	defer r.startRatedLoad(8)()
	r.expectFreshReads(floodDuration, site)
}

// catchUpOnNarrowLink restarts a site after an outage, and then with an empty disk.
func catchUpOnNarrowLink(r *run) {
	defer r.workload.PauseWrites()()
	defer r.startRatedLoad(1)()
	site := r.replicas[1]
	r.narrowLink(site)
	r.restartBehind(site)
	r.network.Host(site.hostIndex).SetLinkRate(0)
}

// catchUpBesideTCP does the same while TCP flows keep the queue of a wider link full.
func catchUpBesideTCP(r *run) {
	const linkRate, flowCount = 50_000_000, 4
	defer r.workload.PauseWrites()()
	defer r.startRatedLoad(1)()
	site := r.replicas[1]
	r.network.Host(site.hostIndex).SetLinkRate(linkRate)
	defer r.startTCPFlows(site, flowCount)()
	r.restartBehind(site)
}

// restartBehind requires site to catch up and to stay fresh, once from the log and once from a snapshot.
func (r *run) restartBehind(site *node) {
	// A spare quarter closes a second of outage in four, and carries the 7 MB of data in 40 s.
	const outage, timeout = 15 * time.Second, 2 * time.Minute
	for _, isEmptied := range []bool{false, true} {
		r.killNodes(site)
		if isEmptied {
			r.requireNoError(os.RemoveAll(site.DataDirectory))
		} else {
			r.runLoad(outage)
		}
		r.startNodes(site)
		r.waitUntil(timeout, site.Name+" has caught up", func() bool {
			current := r.getStatus(site)
			return current.Ready && current.Catchup.Phase == ""
		})
		r.waitForRecovery(site)
		r.setImpaired(true)
		r.expectFreshReads(2*observationDuration, site)
	}
}

// startTCPFlows sends to n from a spare host, as fast as congestion control allows.
func (r *run) startTCPFlows(n *node, flowCount int) (stop func()) {
	const port = 9000
	// Reno keeps the queue full, as CUBIC does, and every kernel has it. The setting is that of the host's namespace.
	r.skipOnError(r.network.Host(r.hostCount).RunInside(func() error {
		return os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0)
	}))
	var listener net.Listener
	r.requireNoError(r.runOnHost(n, func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprint(netem.GetAddress(n.hostIndex), ":", port))
		return err
	}))
	defer listener.Close()
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	var byteCount atomic.Int64
	start := time.Now()
	for range flowCount {
		sender, err := r.network.Host(r.hostCount).DialContext(ctx, "tcp4", listener.Addr().String())
		r.requireNoError(err)
		receiver, err := listener.Accept()
		r.requireNoError(err)
		context.AfterFunc(ctx, func() { _, _ = sender.Close(), receiver.Close() })
		group.Go(func() {
			for buffer := make([]byte, 64<<10); err == nil; {
				_, err = sender.Write(buffer)
			}
		})
		group.Go(func() {
			count, _ := io.Copy(io.Discard, receiver)
			byteCount.Add(count)
		})
	}
	return func() {
		cancel()
		group.Wait()
		r.logEvent("TCP carried %.1f Mbit/s", 8*float64(byteCount.Load())/time.Since(start).Seconds()/1e6)
	}
}
