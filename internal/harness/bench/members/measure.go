package members

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/host"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	concurrentEnrolmentCount, sequentialEnrolmentCount = 100, 10
	// lateStubCount is the number of stubs that measureEnrolments enrols.
	lateStubCount = concurrentEnrolmentCount + sequentialEnrolmentCount
	// settleTime lets every stub contact its relays, and the real nodes finish what a change has started.
	settleTime = 15 * time.Second
	// checkCount is how many real nodes are asked for each check, the replicas first.
	checkCount = 3
)

var aliveMembersPattern = regexp.MustCompile(`(?m)^epilog_membership_alive_members (\d+)$`)

// fetchBody returns the response of the real node at index to a GET of path.
func (b *benchmark) fetchBody(ctx context.Context, index int, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+b.cluster.Nodes[index].HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+b.cluster.AdminToken)
	if strings.HasPrefix(path, "/v1/") { // A browser sends this.
		request.Header.Set("Accept-Encoding", "gzip, deflate, br")
	}
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s at %s: %s", path, b.cluster.Nodes[index].Name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// waitForMembers returns once each real node has seen expectedCount live members.
func (b *benchmark) waitForMembers(ctx context.Context, expectedCount int, start time.Time) error {
	const timeout = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index := 0; index < len(b.cluster.Nodes); {
		metrics, err := b.fetchBody(ctx, index, "/metrics")
		match := aliveMembersPattern.FindSubmatch(metrics)
		if err != nil || match == nil {
			return fmt.Errorf("read the live members of %s: %w", b.cluster.Nodes[index].Name, err)
		}
		if string(match[1]) == strconv.Itoa(expectedCount) {
			index++
		} else if !syncutil.Sleep(ctx, time.Second) {
			return fmt.Errorf("%s sees %s live members after %v, expected %d", b.cluster.Nodes[index].Name, match[1],
				time.Since(start).Round(time.Second), expectedCount)
		}
	}
	fmt.Printf("each real node sees %d live members after %.1f s\n", expectedCount, time.Since(start).Seconds())
	return nil
}

// measureCPU returns the CPU time that each real node spends during run.
func (b *benchmark) measureCPU(run func()) []time.Duration {
	times := make([]time.Duration, len(b.cluster.Nodes))
	for i, started := range b.cluster.Nodes {
		times[i] = -host.ReadCPUTime(started.PID)
	}
	run()
	for i, started := range b.cluster.Nodes {
		times[i] += host.ReadCPUTime(started.PID)
	}
	return times
}

func getMedian(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

func (b *benchmark) measureEnrolments(ctx context.Context) error {
	late := b.stubs[b.Stubs-lateStubCount:]
	var failureCount atomic.Int32
	enrol := func(index int) error {
		_, err := b.clients[index%len(b.clients)].AddSites(ctx, []system.Site{late[index].site})
		return err
	}
	var enrolments sync.WaitGroup
	start := time.Now()
	for index := range concurrentEnrolmentCount {
		enrolments.Go(func() {
			if enrol(index) != nil {
				failureCount.Add(1)
			}
		})
	}
	enrolments.Wait()
	fmt.Printf("%d concurrent enrolments: %d failed, %.2f s\n", concurrentEnrolmentCount, failureCount.Load(),
		time.Since(start).Seconds())

	syncutil.Sleep(ctx, settleTime)
	// The interval exceeds that at which nodes reload the roster, so they see each change by itself.
	const interval = 1500 * time.Millisecond
	var err error
	idle := b.measureCPU(func() { syncutil.Sleep(ctx, sequentialEnrolmentCount*interval) })
	busy := b.measureCPU(func() {
		for index := concurrentEnrolmentCount; index < lateStubCount && err == nil; index++ {
			next := time.Now().Add(interval)
			err = enrol(index)
			syncutil.Sleep(ctx, time.Until(next))
		}
	})
	extra := getMedian(busy[voterCount:]) - getMedian(idle[voterCount:])
	fmt.Printf("a roster change costs a replica %.1f ms of CPU\n", 1000*extra.Seconds()/sequentialEnrolmentCount)
	for index := 0; index < concurrentEnrolmentCount && err == nil && failureCount.Load() > 0; index++ {
		err = enrol(index)
	}
	return err
}

func (b *benchmark) measureIdleCost(ctx context.Context) error {
	syncutil.Sleep(ctx, settleTime)
	times := b.measureCPU(func() { syncutil.Sleep(ctx, b.Idle) })
	for i, group := range [][]time.Duration{times[:voterCount], times[voterCount:]} {
		fmt.Printf("idle cores of a %s: median %.4f, maximum %.4f\n", []string{"voter", "replica"}[i],
			getMedian(group).Seconds()/b.Idle.Seconds(), slices.Max(group).Seconds()/b.Idle.Seconds())
	}
	return ctx.Err()
}

// measureChecks asks nodes that have not polled the fleet before.
func (b *benchmark) measureChecks(ctx context.Context) error {
	for i := range checkCount {
		index := len(b.clients) - 1 - i
		start := time.Now()
		status, err := b.clients[index].GetFleetStatus(ctx)
		if err != nil {
			return err
		}
		duration, siteCount := time.Since(start), len(status.Sites)
		current := slices.DeleteFunc(status.Sites,
			func(s client.SiteStatus) bool { return s.State != client.SiteCurrent })
		fmt.Printf("first status at %s: %.2f s, %d of %d current\n", b.cluster.Nodes[index].Name, duration.Seconds(),
			len(current), siteCount)
		if err := b.measureWait(ctx, index); err != nil {
			return err
		}
	}
	body, err := b.fetchBody(ctx, voterCount, "/v1/fleet/status?reuse=true")
	fmt.Printf("the dashboard's response has %.2f MB\n", float64(len(body))/1e6)
	return err
}

// measureWait counts from the acknowledgement of a write. The stubs have it as soon as the model does.
func (b *benchmark) measureWait(ctx context.Context, index int) error {
	syncutil.Sleep(ctx, time.Second)
	written, err := b.clients[index].Put(ctx, "members/wait", []byte(time.Now().String()))
	if err != nil {
		return err
	}
	start, spread := time.Now(), make(chan time.Duration, 1)
	go func() {
		b.waitForSpread(ctx, written)
		spread <- time.Since(start)
	}()
	result, err := b.clients[index].WaitFleet(ctx, written, time.Minute, client.WithNamesOnly())
	duration := time.Since(start)
	fmt.Printf("wait at %s: %.2f s with a spread of %.2f s, %d of %d nodes and %d followers have the index\n",
		b.cluster.Nodes[index].Name, duration.Seconds(), (<-spread).Seconds(), result.ReachedCount, result.SiteCount,
		result.ReachedFollowerCount)
	return err
}

// waitForSpread returns once the model and each real node have applied index, or after a minute.
func (b *benchmark) waitForSpread(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_ = b.model.GetStore().WaitIndex(ctx, index) // The result of the wait shows a failure.
	for remaining := b.clients; len(remaining) > 0; {
		if status, _ := remaining[0].GetStatus(ctx); status.AppliedIndex >= index {
			remaining = remaining[1:]
		} else if !syncutil.Sleep(ctx, 5*time.Millisecond) {
			return
		}
	}
}
