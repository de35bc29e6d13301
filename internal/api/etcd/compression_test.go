package etcd

import (
	"fmt"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// The test is not parallel, because it counts the allocations of the process.
func TestRangeDecodesOnlyWhatItReturns(t *testing.T) {
	const keyCount, repetitionCount = 100, 1000
	f := startLoopbackServer(t)
	ops := []kv.Op{blocktest.Put("rule/first", "the only sample")}
	for i := range keyCount {
		f.CommitOps(blocktest.Put(fmt.Sprintf("rule/%03d", i),
			strings.Repeat(fmt.Sprintf("%05d", 999-i), repetitionCount)))
	}
	f.CommitCompressed(ops...)

	response, err := f.newClient(servicetest.AdminToken).Get(f.ctx, "rule/", clientv3.WithPrefix(),
		clientv3.WithLimit(1),
		clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend))
	requireError(t, err, nil)
	if expected := strings.Repeat("00900", repetitionCount); string(response.Kvs[0].Value) != expected {
		t.Errorf("the least value is %.20q, expected %.20q", response.Kvs[0].Value, expected)
	}

	c := &call{
		ctx: f.ctx, server: f.server, service: f.Service, caller: f.Admin,
		stream: &gatewayStream{writer: httptest.NewRecorder()},
	}
	request := &pb.RangeRequest{Key: []byte("rule/"), RangeEnd: []byte("rule0"), Limit: 1}
	var before, after runtime.MemStats
	requireError(t, c.useRangeState(request, func(read *service.Read, _ uint64) error {
		runtime.ReadMemStats(&before)
		defer runtime.ReadMemStats(&after)
		return getError(c.selectItems(read, request))
	}), nil)
	if actual, limit := after.TotalAlloc-before.TotalAlloc, uint64(keyCount*5*repetitionCount/2); actual > limit {
		t.Errorf("a range with a limit of 1 allocated %d bytes, expected at most %d", actual, limit)
	}
}

// The test is not parallel, because it counts the allocations of the process.
func TestRefusedReadDecodesNoLargeValue(t *testing.T) {
	const valueSize, text = 8 << 20, "origin=blue;"
	f := startServerWithBudget(t, valueSize/2)
	f.Service.Budget.Writes = budget.New(0).Writes
	f.CommitOps(blocktest.Put("a", strings.Repeat(text, valueSize/len(text))))
	f.CommitCompressed(blocktest.Put("sample", strings.Repeat(text, 20)))
	for path, body := range map[string]string{
		"range": `{"key":"YQ=="}`, "rangestream": `{"key":"YQ=="}`,
		"txn": `{"success":[{"request_range":{"key":"YQ=="}}]}`,
	} {
		var response *httptest.ResponseRecorder
		size := testutil.MeasureAllocation(func() {
			response = f.callGateway(f.ctx, "POST", "/v3/kv/"+path, servicetest.AdminToken, body)
		})
		if size > valueSize/2 || !strings.Contains(response.Body.String(), "memory budget") {
			t.Errorf("%s allocated %d bytes and responded %.200s, expected a refusal within %d", path, size,
				response.Body, valueSize/2)
		}
	}
}

func TestWriteThatReturnsNoValueReservesNone(t *testing.T) {
	t.Parallel()
	const text = "origin=blue;"
	f, value := startLoopbackServer(t), strings.Repeat(text, budget.SmallSize)
	f.CommitOps(blocktest.Put("a", value), blocktest.Put("b", value), blocktest.Put("c", value))
	f.CommitCompressed(blocktest.Put("sample", strings.Repeat(text, 20)))
	client := f.newClient(servicetest.AdminToken)
	response, err := client.Txn(f.ctx).Then(clientv3.OpPut("d", "1"), clientv3.OpGet("c", clientv3.WithRange("e")),
		clientv3.OpPut("c", "", clientv3.WithIgnoreValue()), clientv3.OpGet("c")).Commit()
	requireError(t, err, nil)
	before, after := response.Responses[1].GetResponseRange().Kvs, response.Responses[3].GetResponseRange().Kvs
	if len(before) != 2 || string(before[0].Value) != value || string(after[0].Value) != value {
		t.Errorf("the Txn read %d keys, expected 2 and the whole value of c", len(before))
	}

	limited := service.New(service.Config{Store: f.Store, Node: f.Node, Leader: f.Node})
	limited.Budget.Writes = budget.NewShare(budget.Tier{MaxSize: budget.SmallSize, Capacity: 1 << 20})
	client = startServer(t, f.Node, Config{Service: limited}).newClient(servicetest.AdminToken)
	requireError(t, getError(client.Delete(f.ctx, "a")), nil)
	response, err = client.Txn(f.ctx).If(clientv3.Compare(clientv3.Version("b"), "=", 1)).
		Then(clientv3.OpDelete("b"), clientv3.OpDelete("a", clientv3.WithRange("d"))).Commit()
	if err != nil || response.Responses[1].GetResponseDeleteRange().Deleted != 1 {
		t.Errorf("response = %v, error = %v, expected that the second delete finds one key", response, err)
	}
}
