package service_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// unmarkingLeader unmarks prefix between a node's first read of a past state and the rollback that has it.
type unmarkingLeader struct {
	*servicetest.Node
	prefix string
}

func (l *unmarkingLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	if request.GetIntent().PastState != nil && l.prefix != "" {
		l.CommitOps(versions.Marks.Delete(l.prefix))
		l.prefix = ""
	}
	return l.Node.Write(ctx, request)
}

func TestRollbackFromTheLogRestoresARuleSetThatIsUnmarkedMeanwhile(t *testing.T) {
	node, prefix := servicetest.Start(t, servicetest.Options{}), []byte("routes/")
	node.CommitOps(versions.BuildMarkOp([]byte("routes/shop/")))
	index := node.CommitOps(blocktest.Put("routes/shop/cart", "old"), blocktest.Put("routes/api", "old"))
	node.CommitOps(blocktest.Put("routes/shop/cart", "new"), blocktest.Put("routes/api", "new"))

	racing := service.New(service.Config{Store: node.Store, Node: node, Leader: &unmarkingLeader{node, "routes/shop/"}})
	intent := &txn.Intent{Target: fmt.Sprint(index), Confirmed: txn.Confirmation{All: true}}
	reservation := budget.Reservation{Share: racing.Budget.Writes}
	defer reservation.Release()
	_, err := racing.Publish(t.Context(), node.Admin, &txn.Request{
		Publication: &txn.Publication{Prefix: prefix, IsComplete: true, Intent: intent},
		Ops:         []kv.Op{kv.DeletePrefix(kv.User, prefix), versions.BuildMarkOp(prefix)},
	}, &reservation)
	testutil.RequireNoError(t, err)
	view := node.Store.Acquire()
	defer view.Release()
	if item, _ := view.GetItem(kv.User, []byte("routes/shop/cart")); string(item.Value) != "old" {
		t.Errorf("value of the formerly nested key = %q, expected that of the target", item.Value)
	}
}
