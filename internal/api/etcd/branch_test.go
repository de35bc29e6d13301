package etcd

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/hulvane/epilog/internal/model/txn"
)

func TestResponseNeverDescribesAnotherBranchThanTheCommittedOne(t *testing.T) {
	t.Parallel()
	f, key := startLoopbackServer(t), []byte("a")
	request := &pb.TxnRequest{ // Without comparisons, its evaluation always succeeds.
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	}
	summary, err := summarizeTxn(request)
	requireError(t, err, nil)
	c := &call{ctx: f.ctx, server: f.server, service: f.Service, caller: f.Admin}
	result := txn.Result{Index: f.Store.Head().Index, ConditionFailed: true}
	if response, err := c.describeCommit(request, summary, result); err == nil {
		t.Errorf("response = %v, expected an error", response)
	}
}
