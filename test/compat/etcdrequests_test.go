package compat

import (
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// differentialKeys has 12 keys, because etcd's sort is stable only up to that length.
var differentialKeys = []string{"\x00", "a", "a\x00", "a/", "a/1", "a/2", "a0", "b", "b/\xfe", "c", "\xff", "\xff\xff"}

// requestGenerator draws etcd requests, a few of them invalid.
type requestGenerator struct {
	*rand.Rand
	// revision is the current revision of both stores.
	revision int64
	// usesLeases gives half of the puts one of the leases -1, 1 and 2.
	usesLeases bool
}

func (g *requestGenerator) drawChance(percent int) bool { return g.IntN(100) < percent }

func (g *requestGenerator) drawKey() []byte {
	if g.IntN(300) == 0 {
		return nil
	}
	return []byte(differentialKeys[g.IntN(len(differentialKeys))])
}

func (g *requestGenerator) drawEnd(percent int) []byte {
	if g.drawChance(percent) {
		return g.drawKey()
	}
	return nil
}

func (g *requestGenerator) drawValue() []byte {
	return []byte([]string{"", "x", "y", "xy", "\x00\xff"}[g.IntN(5)])
}

// drawRevision returns 0, or with the given chance a recent or the next revision.
func (g *requestGenerator) drawRevision(percent int) int64 {
	if g.drawChance(percent) {
		return max(g.revision+1-g.Int64N(20), -1)
	}
	return 0
}

func (g *requestGenerator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawEnd(85), Limit: g.Int64N(5) - 1, Revision: g.drawRevision(25),
		SortOrder: pb.RangeRequest_SortOrder(g.IntN(3)), SortTarget: pb.RangeRequest_SortTarget(g.IntN(5)),
		Serializable: g.drawChance(50), KeysOnly: g.drawChance(20), CountOnly: g.drawChance(10),
		MinModRevision: g.drawRevision(10), MaxModRevision: g.drawRevision(10),
		MinCreateRevision: g.drawRevision(10), MaxCreateRevision: g.drawRevision(10),
	}
	if g.drawChance(30) {
		request.Key, request.RangeEnd = []byte{0}, []byte{0}
	}
	if request.SortOrder == pb.RangeRequest_NONE && request.Limit > 0 {
		request.SortTarget = pb.RangeRequest_KEY // Otherwise etcd limits before it sorts; see docs/reference/etcd.md.
	}
	if g.usesLeases && request.SortTarget != pb.RangeRequest_VALUE {
		request.KeysOnly = false // etcd then reads only its index, which lacks the lease.
	}
	return request
}

func (g *requestGenerator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{
		Key: g.drawKey(), PrevKv: g.drawChance(50), IgnoreValue: g.drawChance(5), IgnoreLease: g.drawChance(3),
	}
	if !request.IgnoreValue || g.drawChance(10) {
		request.Value = g.drawValue()
	}
	if g.usesLeases && g.drawChance(50) {
		request.Lease = g.drawLeaseID()
	} else if g.usesLeases {
		request.IgnoreLease = g.drawChance(20)
	}
	return request
}

func (g *requestGenerator) drawLeaseID() int64 { return []int64{-1, 1, 2}[g.IntN(3)] }

func (g *requestGenerator) drawDeleteRange() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawEnd(40), PrevKv: g.drawChance(50)}
}

func (g *requestGenerator) drawComparison() *pb.Compare {
	comparison := &pb.Compare{
		Key: g.drawKey(), RangeEnd: g.drawEnd(30), Result: pb.Compare_CompareResult(g.IntN(4)),
		Target: pb.Compare_CompareTarget(g.IntN(5)),
	}
	switch comparison.Target {
	case pb.Compare_VERSION:
		comparison.TargetUnion = &pb.Compare_Version{Version: g.Int64N(5) - 1}
	case pb.Compare_CREATE:
		comparison.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawRevision(70)}
	case pb.Compare_MOD:
		comparison.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawRevision(70)}
	case pb.Compare_VALUE:
		comparison.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
	case pb.Compare_LEASE:
		comparison.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(3) - 1}
	}
	return comparison
}

// drawTxn avoids the two ways to put and delete one key that etcd's duplicate check
// misses: an unbounded delete, and a delete in a nested Txn after another nested
// Txn. docs/reference/etcd.md lists both as differences.
func (g *requestGenerator) drawTxn(depth int, allowsDelete bool) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: g.drawBranch(depth, allowsDelete), Failure: g.drawBranch(depth, allowsDelete)}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.drawComparison())
	}
	return request
}

func (g *requestGenerator) drawBranch(depth int, allowsDelete bool) (ops []*pb.RequestOp) {
	allowsNestedDelete := allowsDelete
	for range g.IntN(7 - 2*depth) {
		op := &pb.RequestOp{}
		switch choice := g.IntN(100); {
		case choice < 8 && depth < 2:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxn(depth+1, allowsNestedDelete)}
			allowsNestedDelete = false
		case choice < 50:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}
		case choice < 85 || !allowsDelete:
			op.Request = &pb.RequestOp_RequestPut{RequestPut: g.drawPut()}
		default:
			deletion := g.drawDeleteRange()
			if string(deletion.RangeEnd) == "\x00" {
				deletion.RangeEnd = nil
			}
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}
		}
		ops = append(ops, op)
	}
	return ops
}

func (g *requestGenerator) drawWatch() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		Key: g.drawKey(), RangeEnd: g.drawEnd(70), StartRevision: g.drawRevision(60), PrevKv: g.drawChance(50),
	}
	if g.drawChance(30) {
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(2))}
	}
	if g.drawChance(20) {
		request.WatchId = g.Int64N(30)
	}
	return request
}
