// Command followers measures full followers of one replica at the rated load, on one machine: their delay, their
// cores and their upstream's, and their longest lag when that upstream is paused, cut off or killed.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

var (
	executable    = flag.String("epilog", "", "absolute path of the binary")
	followerCount = flag.Int("followers", 40, "number of followers")
	txnRate       = flag.Int("transactions", 50, "transactions a second, which share 3,000 changes")
	profilePath   = flag.String("profiles", "", "directory for CPU profiles of the upstream and a follower")
	isScoped      = flag.Bool("scoped", false, "measure one follower with a fiftieth of the data instead")
	hasFaults     = flag.Bool("faults", true, "also kill, pause and cut off the upstream")
)

const window = 20 * time.Second

var data = dataset.Dataset{Seed: 1, KeyCount: 4_000_000, MeanItemSize: 750}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// readCPUTime reads the CPU clock of the process of node, which includes the threads that have ended.
func readCPUTime(node *devcluster.Node) time.Duration {
	const schedulerClock = 2
	var reading unix.Timespec
	check(unix.ClockGettime(int32(^node.PID<<3|schedulerClock), &reading))
	return time.Duration(reading.Nano())
}

func measureCores(nodes ...*devcluster.Node) (cores []float64) {
	for _, node := range nodes {
		cores = append(cores, -readCPUTime(node).Seconds()/window.Seconds())
	}
	time.Sleep(window)
	for i, node := range nodes {
		cores[i] += readCPUTime(node).Seconds() / window.Seconds()
	}
	return cores
}

// recordArrivals returns when connection first showed each index, during duration.
func recordArrivals(connection *client.Client, duration time.Duration) map[uint64]time.Time {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	arrivals, last := map[uint64]time.Time{}, uint64(0)
	for event, err := range connection.Watch(ctx, "", 0, client.WithProgressOnly()) {
		if err != nil {
			break
		}
		for index := last + 1; last > 0 && index <= event.Index; index++ {
			arrivals[index] = time.Now()
		}
		last = event.Index
	}
	return arrivals
}

func printDelays(name string, reference, follower *client.Client, duration time.Duration) {
	var first, second map[uint64]time.Time
	var group sync.WaitGroup
	group.Go(func() { first = recordArrivals(reference, duration) })
	group.Go(func() { second = recordArrivals(follower, duration) })
	group.Wait()
	var delays []time.Duration
	for index, arrival := range second {
		if start, found := first[index]; found {
			delays = append(delays, arrival.Sub(start))
		}
	}
	slices.Sort(delays)
	fmt.Printf("%s: %d of %d commits, median %v, p99 %v, maximum %v\n", name, len(delays), len(first),
		delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1])
}

// buildPut puts every fiftieth row under scopePrefix.
func buildPut(row, version uint64) client.Op {
	id, prefix := dataset.NewKeyID(row, dataset.Initial), ""
	if row%scopeDivisor == 0 {
		prefix = scopePrefix
	}
	return client.Op{
		Kind: client.OpPut, Key: string(data.AppendKey([]byte(prefix), id)),
		Value: data.AppendValue(nil, id, version, data.ChooseValueSize(id, version)),
	}
}

// saveProfile writes a profile of node to the directory of -profiles, if that is set.
func saveProfile(node *devcluster.Node, token, kind, query string) {
	if *profilePath == "" {
		return
	}
	request := must(http.NewRequest(http.MethodGet, "http://"+node.HTTP+"/debug/pprof/"+kind+query, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := new(http.Client).Do(request)
	check(err)
	defer response.Body.Close()
	check(os.WriteFile(filepath.Join(*profilePath, node.Name+"."+kind), must(io.ReadAll(response.Body)), 0o600))
}

func writeLoad(ctx context.Context, connection *client.Client) {
	random := rand.New(rand.NewPCG(1, 1))
	for version, ticks := uint64(1), time.Tick(time.Second/time.Duration(*txnRate)); ctx.Err() == nil; version++ {
		var txn client.Txn
		for range 3000 / *txnRate {
			txn.Ops = append(txn.Ops, buildPut(random.Uint64N(data.KeyCount), version))
		}
		<-ticks
		go func() {
			if _, err := connection.Txn(ctx, txn); err != nil && ctx.Err() == nil {
				log.Print(err)
			}
		}()
	}
}

func main() {
	flag.Parse()
	directory := must(os.MkdirTemp("", "followers"))
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(context.Background())
	cluster := must(devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Executable: *executable, VoterCount: new(1), ReplicaCount: new(4),
	}))
	defer cluster.Stop()
	defer cancel()
	connect := func(node *devcluster.Node) *client.Client {
		return must(client.New(client.Config{Endpoints: []string{node.HTTP}, Token: cluster.AdminToken, ExactKeys: true}))
	}
	if *isScoped {
		measureScopedFollower(ctx, cluster, connect)
		return
	}
	tokenPath, replicas := filepath.Join(directory, "token"), cluster.Nodes[1:]
	token := must(connect(cluster.Nodes[0]).CreateToken(ctx, client.Token{Name: "servers", Join: replicas[0].Name}))
	check(os.WriteFile(tokenPath, []byte(token.Secret), 0o600))
	var followers []*devcluster.Node
	for i := range *followerCount {
		name, address := fmt.Sprint("follower-", i), fmt.Sprint("127.0.0.1:", 8000+i)
		follower := &devcluster.Node{Name: name, HTTP: address, LogPath: filepath.Join(directory, name+".log")}
		follower.Command = []string{
			*executable, "follower", "--name", name, "--upstream", strings.Join(cluster.ListEndpoints()[1:5], ","),
			"--token-file", tokenPath, "--data-dir", filepath.Join(directory, name), "--http", address,
		}
		check(follower.Start())
		defer follower.Kill()
		check(follower.WaitReady(ctx))
		followers = append(followers, follower)
	}
	go writeLoad(ctx, connect(cluster.Nodes[0]))
	time.Sleep(5 * time.Second)
	fmt.Printf("cores of the upstream, a standby and a follower: %.3f\n", measureCores(replicas[0], replicas[3], followers[0]))
	observed, last := connect(followers[len(followers)/2]), connect(replicas[3])
	printDelays("behind its upstream", connect(replicas[0]), observed, window)
	var profiles sync.WaitGroup
	for _, node := range []*devcluster.Node{replicas[0], followers[0]} {
		profiles.Go(func() { saveProfile(node, cluster.AdminToken, "profile", "?seconds=30") })
	}
	if profiles.Wait(); !*hasFaults {
		return
	}
	for i, fault := range []struct {
		name   string
		inject func(*devcluster.Node)
	}{
		{"killed", (*devcluster.Node).Kill},
		{"paused", func(node *devcluster.Node) { node.Signal(syscall.SIGSTOP) }},
		{"cut off", func(node *devcluster.Node) { check(cluster.SetIsolated(node.Name, true)) }},
	} {
		time.AfterFunc(time.Second, func() { fault.inject(replicas[i]) })
		printDelays("upstream "+fault.name, last, observed, 6*time.Second)
	}
}
