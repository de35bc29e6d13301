package compat

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestConcurrentLargePutsSucceedAtEveryVoter(t *testing.T) {
	t.Parallel()
	ctx, cluster := newEtcdContext(t), testcluster.Start(t, 3, 0)
	random := rand.NewChaCha8([32]byte{})
	for _, node := range cluster.Nodes {
		connection := newEtcdClient(t, node.Etcd, cluster.AdminToken)
		for putCount, valueSize := range map[int]int{1000: 50 << 10, 200: 256 << 10} {
			var group errgroup.Group
			start := time.Now()
			for i := range putCount {
				value := make([]byte, valueSize)
				_, _ = random.Read(value) // It never fails.
				group.Go(func() error {
					_, err := connection.Put(ctx, fmt.Sprint(i), string(value))
					return err
				})
			}
			if err := group.Wait(); err != nil {
				t.Errorf("%d puts of %d bytes at %s: %v", putCount, valueSize, node.Name, err)
			}
			t.Logf("%d puts of %d bytes at %s took %v", putCount, valueSize, node.Name, time.Since(start))
		}
	}
}
