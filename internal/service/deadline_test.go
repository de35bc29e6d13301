package service_test

import (
	"context"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// deadlineRecorder records the deadline of each write. The first deadline that it issues is firstAge old.
type deadlineRecorder struct {
	*servicetest.Node
	firstAge  time.Duration
	deadlines []requestid.Deadline
}

func (r *deadlineRecorder) IssueDeadline(ctx context.Context) (requestid.Deadline, error) {
	deadline, err := r.Node.IssueDeadline(ctx)
	deadline.Elapsed, r.firstAge = deadline.Elapsed-int64(r.firstAge), 0
	return deadline, err
}

func (r *deadlineRecorder) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	r.deadlines = append(r.deadlines, request.Deadline)
	return r.Node.Write(ctx, request)
}

// The deadline of a leader whose first block after an outage has not committed yet is as old as that outage.
func TestWriteAtANodeWithAnOldStateHasADeadline(t *testing.T) {
	for outage, expectedAttemptCount := range map[time.Duration]int{0: 1, time.Hour: 2} {
		node := servicetest.Start(t, servicetest.Options{LogTimeOffset: -time.Minute})
		leader := &deadlineRecorder{Node: node, firstAge: outage}
		stale := service.New(service.Config{Store: node.Store, Node: node, Leader: leader})
		_, err := stale.Write(t.Context(), node.Admin, &txn.Request{Ops: []kv.Op{blocktest.Put("a", "1")}})
		testutil.RequireNoError(t, err)
		if len(leader.deadlines) != expectedAttemptCount || leader.deadlines[0] == (requestid.Deadline{}) {
			t.Errorf("outage %v: deadlines = %q, expected %d", outage, leader.deadlines, expectedAttemptCount)
		}
	}
}
