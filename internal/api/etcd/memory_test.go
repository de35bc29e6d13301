package etcd

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// Any two of the responses exceed the budget.
func TestConcurrentReadsOfALargePrefixTakeTurns(t *testing.T) {
	t.Parallel()
	const valueSize, keyCount, callCount = 16 << 10, 192, 12
	f := startServerWithBudget(t, 4<<20)
	f.putKeys(valueSize, listKeys("a", keyCount)...)
	client, get := f.newClient(""), clientv3.OpGet("a", clientv3.WithPrefix())
	var group errgroup.Group
	for i := range callCount {
		group.Go(func() error {
			op := []clientv3.Op{get, clientv3.OpTxn(nil, []clientv3.Op{get}, nil)}[i%2]
			response, err := client.Do(f.ctx, op)
			if err != nil {
				return err
			}
			result := response.Get()
			if result == nil {
				result = (*clientv3.GetResponse)(response.Txn().Responses[0].GetResponseRange())
			}
			if len(result.Kvs) != keyCount {
				t.Errorf("key count = %d, expected %d", len(result.Kvs), keyCount)
			}
			return nil
		})
	}
	requireError(t, group.Wait(), nil)
	f.waitUntilReleased()
}
