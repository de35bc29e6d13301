package scale_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

const (
	versionedPrefix  = "block/"
	changesPerSecond = 3000
	probesPerSecond  = 50
	loadTTL          = 5 * time.Second
	// recoveryTime follows each fault. Then nearly every change must commit again.
	recoveryTime, minRecoveredShare = 8 * time.Second, 0.99
	maxLoadConnectionCount          = 9000
)

// BenchmarkWritesThroughFaults sends 3,000 changes/s to a versioned prefix through one
// replica, without retries, while five voters suffer a series of faults. It fails if a
// write to another prefix waits over 3 s while a majority is up, or the load does not
// recover. It takes about five minutes:
//
//	go test ./test/scale -run '^$' -bench WritesThroughFaults -benchtime 1x -v
func BenchmarkWritesThroughFaults(b *testing.B) {
	cluster := testcluster.Start(b, 5, 1)
	voters, replica := cluster.Nodes[:5], cluster.Nodes[5]
	restartWithDefaultLimits(b, voters)
	admin := cluster.NewClient(replica)
	_, err := admin.MarkVersioned(b.Context(), versionedPrefix)
	testutil.RequireNoError(b, err)

	load := startWriteLoad(b, replica, cluster.AdminToken)
	pauseFollowers := func(followers []*devcluster.Node, duration time.Duration) {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			followers[0].Signal(signal)
			followers[1].Signal(signal)
			if signal == syscall.SIGSTOP {
				time.Sleep(duration)
			}
		}
	}
	load.measurePhase("steady", func() { time.Sleep(2 * loadTTL) })
	load.measurePhase("leader killed", func() {
		leader, _ := findLeader(b, cluster, voters)
		leader.Kill()
		time.Sleep(5 * time.Second)
		testcluster.StartNodes(b, leader)
	})
	load.measurePhase("two followers paused for 5 s", func() {
		_, followers := findLeader(b, cluster, voters)
		pauseFollowers(followers, 5*time.Second)
	})
	load.measurePhase("leader killed, two paused for 1.5 s", func() {
		leader, followers := findLeader(b, cluster, voters)
		leader.Kill()
		pauseFollowers(followers, 1500*time.Millisecond)
		load.majorityTime = time.Now()
		time.Sleep(5 * time.Second)
		testcluster.StartNodes(b, leader)
	})
	for seed, name := range []string{"80 MB of new keys", "80 MB over those keys", "80 MB over an applied version"} {
		if seed == 2 {
			_, err := admin.Txn(b.Context(), client.Txn{
				KeepVersions: new(
					versionedPrefix,
				),
				Ops: []client.Op{{Kind: client.OpPut, Key: versionedPrefix + "applied"}},
			})
			testutil.RequireNoError(b, err)
		}
		ops := buildLargeOps(uint64(seed))
		load.measurePhase(name, func() {
			_, err := admin.Txn(b.Context(), client.Txn{Ops: ops})
			testutil.RequireNoError(b, err)
		})
	}

	load.stop()
	time.Sleep(loadTTL + maxCommitDelay)
	page, err := admin.ScanPage(b.Context(), versionedPrefix+"expiring/", "", client.WithLinearizable())
	if err != nil || len(page.Items) > 0 {
		b.Errorf("%d keys outlived their ttl by %v (error %v)", len(page.Items), maxCommitDelay, err)
	}
	cluster.RequireSuccess("verify")
}

// restartWithDefaultLimits removes the higher admission limits of a development cluster.
func restartWithDefaultLimits(b *testing.B, voters []*devcluster.Node) {
	for _, voter := range voters {
		voter.Stop()
		for _, name := range []string{"--max-log-mbit", "--max-keys-per-second"} {
			index := slices.Index(voter.Command, name)
			voter.Command = slices.Delete(voter.Command, index, index+2)
		}
	}
	testcluster.StartNodes(b, voters...)
}

func findLeader(
	b *testing.B, cluster *testcluster.Cluster, voters []*devcluster.Node,
) (leader *devcluster.Node, followers []*devcluster.Node) {
	index := -1
	testcluster.WaitUntil(b, "a voter leads", func() bool {
		index = slices.IndexFunc(voters, func(voter *devcluster.Node) bool {
			status, err := cluster.NewClient(voter).GetStatus(b.Context())
			return err == nil && status.IsLeader
		})
		return index >= 0
	})
	return voters[index], slices.Concat(voters[:index], voters[index+1:])
}

// buildLargeOps returns 200,000 puts of 400 random hexadecimal digits.
func buildLargeOps(seed uint64) []client.Op {
	random, ops := rand.New(rand.NewPCG(seed, 0)), make([]client.Op, 200_000)
	for i := range ops {
		ops[i] = client.Op{Kind: client.OpPut, Key: formatKey(versionedPrefix+"large/", i)}
		for range 25 {
			ops[i].Value = fmt.Appendf(ops[i].Value, "%016x", random.Uint64())
		}
	}
	return ops
}

// writeSample is one write. endTime is zero unless it committed.
type writeSample struct{ startTime, endTime time.Time }

// writeLoad sends changes and probes on a fixed schedule, whatever their latency.
type writeLoad struct {
	b          *testing.B
	url, token string
	stop       func()
	// majorityTime is when the voters last regained a majority.
	majorityTime time.Time

	mutex           sync.Mutex
	changes, probes []writeSample
}

func startWriteLoad(b *testing.B, node *devcluster.Node, token string) *writeLoad {
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	load := &writeLoad{b: b, url: "http://" + node.HTTP + "/v1/kv/", token: token}
	load.stop = func() {
		cancel()
		group.Wait()
	}
	b.Cleanup(load.stop)
	scheduleWrites := func(perSecond int, samples *[]writeSample, write func(*http.Client, int) bool) {
		transport := &http.Transport{MaxIdleConnsPerHost: maxLoadConnectionCount}
		connections, slots := &http.Client{Transport: transport}, make(chan struct{}, maxLoadConnectionCount)
		for number, firstTime := 0, time.Now(); ctx.Err() == nil; number++ {
			startTime := firstTime.Add(time.Duration(number) * time.Second / time.Duration(perSecond))
			time.Sleep(time.Until(startTime))
			load.mutex.Lock()
			*samples = append(*samples, writeSample{startTime: startTime})
			load.mutex.Unlock()
			if len(slots) == cap(slots) {
				continue // The write counts as failed.
			}
			slots <- struct{}{}
			group.Go(func() {
				defer func() { <-slots }()
				if write(connections, number) {
					load.mutex.Lock()
					defer load.mutex.Unlock()
					(*samples)[number].endTime = time.Now()
				}
			})
		}
	}
	group.Go(func() { scheduleWrites(changesPerSecond, &load.changes, load.sendChange) })
	group.Go(func() {
		scheduleWrites(probesPerSecond, &load.probes, func(connections *http.Client, number int) bool {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if load.sendWrite(connections, http.MethodPut, formatKey("routes/", number%100), "pool-1") {
					return true
				}
			}
			return false
		})
	})
	return load
}

// sendChange puts a new expiring key, or puts or deletes a key of which a few are busiest.
func (l *writeLoad) sendChange(connections *http.Client, number int) (isCommitted bool) {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	busyKey := formatKey(versionedPrefix+"busy/", random.IntN(1+random.IntN(1+random.IntN(10_000))))
	switch percentile := random.IntN(100); {
	case percentile < 50:
		target := formatKey(versionedPrefix+"expiring/", number) + "?ttl=" + loadTTL.String()
		return l.sendWrite(connections, http.MethodPut, target, formatValue(number, 1))
	case percentile < 85:
		return l.sendWrite(connections, http.MethodPut, busyKey, formatValue(number, 1))
	default:
		return l.sendWrite(connections, http.MethodDelete, busyKey, "")
	}
}

func (l *writeLoad) sendWrite(connections *http.Client, method, target, value string) (isCommitted bool) {
	request, err := http.NewRequestWithContext(l.b.Context(), method, l.url+target, strings.NewReader(value))
	if err != nil {
		l.b.Error(err)
		return false
	}
	request.Header.Set("Authorization", "Bearer "+l.token)
	response, err := connections.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return err == nil && response.StatusCode == http.StatusOK && bytes.Contains(body, []byte(`"index"`))
}

// measurePhase runs causeFault, waits for the recovery, and judges the writes sent meanwhile.
func (l *writeLoad) measurePhase(name string, causeFault func()) {
	startTime := time.Now()
	causeFault()
	faultDuration := time.Since(startTime)
	time.Sleep(recoveryTime)
	endTime := time.Now()
	time.Sleep(maxCommitDelay)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	var longestProbeWait time.Duration
	for _, probe := range selectSamples(l.probes, startTime, endTime) {
		if probe.endTime.IsZero() {
			probe.endTime = time.Now()
		}
		wait := min(probe.endTime.Sub(probe.startTime), probe.endTime.Sub(l.majorityTime))
		longestProbeWait = max(longestProbeWait, wait)
	}
	share, latency := summarizeSamples(selectSamples(l.changes, startTime, endTime))
	lastChanges := selectSamples(l.changes, endTime.Add(-recoveryTime/2), endTime)
	recoveredShare, recoveredLatency := summarizeSamples(lastChanges)
	l.b.Logf("%-36s %5.1f s: unrelated writes waited up to %4.2f s; %5.1f%% of changes committed, p99 %4d ms; "+
		"after recovery %5.1f%%, p99 %4d ms", name, faultDuration.Seconds(), longestProbeWait.Seconds(),
		100*share, latency.Milliseconds(), 100*recoveredShare, recoveredLatency.Milliseconds())
	if longestProbeWait > maxCommitDelay || recoveredShare < minRecoveredShare {
		l.b.Errorf("%s: expected a wait of at most %v, and %.0f%% of changes committed after recovery",
			name, maxCommitDelay, 100*minRecoveredShare)
	}
}

func selectSamples(samples []writeSample, startTime, endTime time.Time) []writeSample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample writeSample) bool {
		return sample.startTime.Before(startTime) || sample.startTime.After(endTime)
	})
}

// summarizeSamples returns the share of samples that committed, and their 99th percentile.
func summarizeSamples(samples []writeSample) (committedShare float64, latency time.Duration) {
	var latencies []time.Duration
	for _, sample := range samples {
		if !sample.endTime.IsZero() {
			latencies = append(latencies, sample.endTime.Sub(sample.startTime))
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return float64(len(latencies)) / float64(len(samples)), latencies[len(latencies)*99/100]
}
