package etcd

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestDeletionOfAStagedKeyReportsItsCommit(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	f := startServer(t, node, Config{IsLoopback: true, Mode: Linearizable})
	startIndex := node.StartRollout("block/", blocktest.Put("block/a", "1"), blocktest.Put("block/z", "1"))
	response, err := f.newClient(servicetest.AdminToken).Delete(f.ctx, "block/a")
	if requireError(t, err, nil); response.Header.Revision <= int64(startIndex) {
		t.Errorf("revision = %d, expected that of a commit after %d", response.Header.Revision, startIndex)
	}
}
