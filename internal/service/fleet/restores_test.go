package fleet

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestFetchLineageNeedsANodeAtThatPosition(t *testing.T) {
	t.Parallel()
	f, expected := startFleet(t, 2, 2), system.Restore{BackupIndex: 10, FirstIndex: 100, IsVouch: true}
	f.applyBlock(f.chain.SealOps(system.PutRestore(block.Origin.History, expected)), f.nodes[1])
	addresses := []netip.AddrPort{f.nodes[1].config.Endpoint.LocalAddress()}
	history, index := block.Origin.History, f.nodes[1].config.Store.Head().Index
	lineage, err := f.nodes[0].FetchLineage(t.Context(), history, index, addresses)
	if err != nil || !reflect.DeepEqual(lineage.Restores, []system.Restore{expected}) {
		t.Errorf("restores = %+v, %v, expected %+v", lineage.Restores, err, expected)
	}
	if lineage, err := f.nodes[0].FetchLineage(t.Context(), history+1, index, addresses); err == nil {
		t.Errorf("lineage = %+v from a node of an earlier history, expected an error", lineage)
	}
	if lineage, err := f.nodes[0].FetchLineage(t.Context(), history, index+1, addresses); err == nil {
		t.Errorf("lineage = %+v from a node at an earlier index, expected an error", lineage)
	}
}
