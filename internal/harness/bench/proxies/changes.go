package proxies

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/host"
)

// subjectHeader carries the address that a proxy looks up in place of its client's.
const subjectHeader = "Subject"

var probeClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}, Timeout: conditionTimeout}

// fetchReason returns the value with which proxy blocks address, or "" if it admits it.
func fetchReason(ctx context.Context, proxy, address string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+proxy, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set(subjectHeader, address)
	response, err := probeClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return "", err
	} else if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusForbidden {
		return "", fmt.Errorf("the proxy answers %s for %s", response.Status, address)
	}
	return response.Header.Get("Reason"), nil
}

// waitForReason returns how long proxy took to block address with reason.
func waitForReason(ctx context.Context, proxy, address, reason string) (time.Duration, error) {
	return waitUntil(ctx, "the proxy blocks "+address, func() bool {
		actual, _ := fetchReason(ctx, proxy, address) // It may not listen yet.
		return actual == reason
	})
}

// timeChange commits op, and returns the time from the acknowledgement to the first answer of proxy that shows it.
func (b *benchmark) timeChange(ctx context.Context, proxy string, op client.Op) (time.Duration, error) {
	address := op.Key[len(blockPrefix):]
	before, err := fetchReason(ctx, proxy, address)
	if err != nil {
		return 0, err
	} else if _, err := b.writer.Txn(ctx, client.Txn{Ops: []client.Op{op}}); err != nil {
		return 0, err
	}
	var fetchErr error
	latency, err := waitUntil(ctx, "the proxy shows the change of "+address, func() bool {
		var reason string
		reason, fetchErr = fetchReason(ctx, proxy, address)
		// Every value is unique, and a network may still block a deleted address.
		return fetchErr != nil || reason != before && (op.Kind == client.OpDelete || reason == string(op.Value))
	})
	if fetchErr != nil {
		return 0, fetchErr
	}
	return latency, err
}

// drawBlock returns the put of a new address.
func (b *benchmark) drawBlock() client.Op {
	return buildPut(b.drawAddress().String(), fmt.Sprint("block-", b.random.Uint64()))
}

// drawChange returns a new block for half of the calls, a new value for a tenth, and otherwise a deletion.
// No two changes have the same address.
func (b *benchmark) drawChange() client.Op {
	choice := b.random.IntN(10)
	if choice < 5 || len(b.addresses) == 0 {
		return b.drawBlock()
	}
	index, last := b.random.IntN(len(b.addresses)), len(b.addresses)-1
	address := b.addresses[index]
	b.addresses[index], b.addresses = b.addresses[last], b.addresses[:last]
	if choice == 5 {
		return buildPut(address, fmt.Sprint("change-", b.random.Uint64()))
	}
	return client.Op{Kind: client.OpDelete, Key: blockPrefix + address}
}

// measureChanges makes changes at random times, whether or not earlier ones have arrived. It records their latency,
// and the cores of the processes in pidsByName, which for the proxy include those for the probes.
func (b *benchmark) measureChanges(
	ctx context.Context, name, proxy string, drawOp func() client.Op, pidsByName map[string]int,
) error {
	initialCPUTimes := map[string]time.Duration{}
	for process, pid := range pidsByName {
		initialCPUTimes[process] = host.ReadCPUTime(pid)
	}
	latencies := make([]time.Duration, int(b.Duration.Seconds())*b.ChangesPerSecond)
	changes, changeContext := errgroup.WithContext(ctx)
	start := time.Now()
	for i, next := 0, start; i < len(latencies) && syncutil.Sleep(changeContext, time.Until(next)); i++ {
		op := drawOp()
		changes.Go(func() (err error) {
			latencies[i], err = b.timeChange(changeContext, proxy, op)
			return err
		})
		next = next.Add(time.Duration(b.random.ExpFloat64() * float64(time.Second) / float64(b.ChangesPerSecond)))
	}
	if err := changes.Wait(); err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	elapsed := time.Since(start)
	slices.Sort(latencies)
	b.recordDuration(name+": acknowledgement to answer, median", latencies[len(latencies)/2])
	b.recordDuration(name+": acknowledgement to answer, maximum", latencies[len(latencies)-1])
	for _, process := range slices.Sorted(maps.Keys(pidsByName)) {
		cpuTime := host.ReadCPUTime(pidsByName[process]) - initialCPUTimes[process]
		b.recordValue(name+": CPU of "+process, "cores", cpuTime.Seconds()/elapsed.Seconds())
	}
	return nil
}
