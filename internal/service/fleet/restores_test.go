package fleet

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestFetchRestoresNeedsANodeOfThatHistory(t *testing.T) {
	t.Parallel()
	f, expected := startFleet(t, 2, 2), system.Restore{BackupIndex: 10, FirstIndex: 100, IsVouch: true}
	f.applyBlock(f.chain.SealOps(system.PutRestore(block.Origin.History, expected)), f.nodes[1])
	addresses := []netip.AddrPort{f.nodes[1].config.Endpoint.LocalAddress()}
	restores, err := f.nodes[0].FetchRestores(t.Context(), block.Origin.History, addresses)
	if err != nil || !reflect.DeepEqual(restores, []system.Restore{expected}) {
		t.Errorf("restores = %+v, %v, expected %+v", restores, err, expected)
	}
	if restores, err := f.nodes[0].FetchRestores(t.Context(), block.Origin.History+1, addresses); err == nil {
		t.Errorf("restores = %+v from a node of an earlier history, expected an error", restores)
	}
}
