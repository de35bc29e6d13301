// Package etcd drives an etcd cluster with a watcher at each site.
//
// etcd has no replicas at this scale, so each replica of the plan is a site
// process that keeps a copy in memory and updates it from one watch.
package etcd

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/hulvane/epilog/bench/peers/valkey"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

const (
	peerPortOffset   = 0
	clientPortOffset = 1
	// preloadBatchSize keys share one revision of the initial data.
	preloadBatchSize = 10_000
)

type system struct{ driver.Deployment }

// New returns the driver of a deployment.
func New(deployment driver.Deployment) driver.System { return system{deployment} }

func (system) GetGuarantees() driver.Guarantees { return driver.Guarantees{AtomicReads: true} }

// PreparePlan has nothing to add: each host derives its configuration from the plan.
func (system) PreparePlan(context.Context) error { return nil }

// Preload writes each voter's database. A site generates the data when it starts.
func (s system) Preload(_ context.Context, nodes []plan.Node) error {
	for _, node := range nodes {
		if node.Role != plan.Voter {
			continue
		}
		if err := writeDatabase(datadir.ToBackendFileName(s.GetDataDirectory(node)), s.Plan.Dataset); err != nil {
			return err
		}
	}
	return nil
}

// getInitialRevision returns the revision that writeDatabase ends at.
func getInitialRevision(data dataset.Dataset) int64 {
	return 1 + int64((data.KeyCount+preloadBatchSize-1)/preloadBatchSize)
}

func writeDatabase(path string, data dataset.Dataset) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	database := backend.NewDefaultBackend(zap.NewNop(), path)
	store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	batch := store.Write(traceutil.TODO())
	for key, value := range data.GenerateItems() {
		batch.Put(bytes.Clone(key), value, lease.NoLease)
		if len(batch.Changes()) == preloadBatchSize {
			batch.End()
			batch = store.Write(traceutil.TODO())
		}
	}
	batch.End()
	return errors.Join(store.Close(), database.Close())
}

func (s system) BuildCommand(node plan.Node) *exec.Cmd {
	program := filepath.Join(s.BinaryDirectory, "epilog-peers")
	if node.Role == plan.Replica {
		return exec.Command(program, "etcd-site", "--plan", s.PlanDirectory, "--node", node.Name)
	}
	var members []string
	for _, voter := range s.Plan.GetVoters() {
		members = append(members, voter.Name+"=http://"+voter.GetPeerAddress(peerPortOffset))
	}
	// etcd's tuning guide asks for a heartbeat of about the longest round trip
	// between members, 140 ms here, and an election timeout of ten times that.
	return exec.Command(program, append([]string{
		"etcd-server", "--plan", s.PlanDirectory, "--node", node.Name, "--",
		"--name", node.Name, "--data-dir", s.GetDataDirectory(node),
		"--initial-cluster", strings.Join(members, ","), "--initial-cluster-token", s.Plan.ID,
		"--initial-advertise-peer-urls", "http://" + node.GetPeerAddress(peerPortOffset),
		"--advertise-client-urls", "http://" + node.GetPeerAddress(clientPortOffset),
		"--listen-peer-urls", "http://" + node.GetListenAddress(peerPortOffset),
		"--listen-client-urls", "http://" + node.GetListenAddress(clientPortOffset),
		"--heartbeat-interval=140", "--election-timeout=1400", "--log-level=error",
		"--quota-backend-bytes=8589934592", "--max-txn-ops=10000",
		"--max-request-bytes=" + strconv.Itoa(maxRequestSize),
	}, s.Plan.ServerArguments...)...)
}

func (s system) Connect(node plan.Node) driver.Client {
	if node.Role == plan.Voter {
		return newVoterClient(node.GetLoopbackAddress(clientPortOffset))
	}
	return siteClient{
		valkey.NewClient(node.GetLoopbackAddress(clientPortOffset), ""), newVoterClient(findEndpoints(s.Plan, node)...),
	}
}

// findEndpoints returns the voters of the region nearest to node.
func findEndpoints(p *plan.Plan, node plan.Node) (endpoints []string) {
	for _, voter := range p.GetNearestVoters(node) {
		endpoints = append(endpoints, voter.GetPeerAddress(clientPortOffset))
	}
	return endpoints
}
