package scale_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

// versionReader reads the rule set from one node in a loop.
type versionReader struct {
	description            string
	readVersion            func() (int, error)
	lastVersion, readCount atomic.Int64
}

func (r *versionReader) runReads(ctx context.Context, t *testing.T) {
	for {
		version, err := r.readVersion()
		if ctx.Err() != nil {
			return
		} else if err != nil || version == 0 && r.lastVersion.Load() != 0 {
			t.Errorf("%s returned version %d after version %d, with error: %v", r.description, version,
				r.lastVersion.Load(), err)
			return
		}
		r.lastVersion.Store(int64(version))
		r.readCount.Add(1)
	}
}

func TestReadersNeverSeeMixedVersions(t *testing.T) {
	first, second := createRuleFile(t, rulePrefix, 1), createRuleFile(t, rulePrefix, 2)
	cluster := testcluster.Start(t, *voterCount, *replicaCount)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var readers []*versionReader
	for i, node := range cluster.Nodes {
		connection, random := cluster.NewClient(node), rand.New(rand.NewPCG(2, uint64(i)))
		readers = append(readers,
			&versionReader{
				description: "scan at " + node.Name,
				readVersion: func() (int, error) { return scanRules(ctx, connection) },
			},
			&versionReader{
				description: "read at " + node.Name,
				readVersion: func() (int, error) { return sampleRules(ctx, connection, random) },
			})
	}
	for _, reader := range readers {
		group.Go(func() { reader.runReads(ctx, t) })
	}
	waitForVersion := func(version int64) {
		for _, reader := range readers {
			testcluster.WaitUntil(t, fmt.Sprintf("a %s returns version %d", reader.description, version), func() bool {
				return t.Failed() || reader.lastVersion.Load() == version
			})
		}
	}

	firstIndex := cluster.RequireCommit("apply", "--prefix", rulePrefix, first)
	waitForVersion(1)
	cluster.RequireCommit("apply", "--prefix", rulePrefix, second)
	waitForVersion(2)
	cluster.RequireCommit("rollback", "--prefix", rulePrefix, "--to", firstIndex)
	waitForVersion(1)

	var readCount int64
	for _, reader := range readers {
		readCount += reader.readCount.Load()
	}
	t.Logf("checked %d scans and reads at %d nodes", readCount, len(cluster.Nodes))
}
