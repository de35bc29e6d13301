package service_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestRequestWhoseIDMayHaveExpiredIsRefused(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	resumed := service.New(service.Config{
		Store: node.Store, Node: node, Leader: node,
		CheckRequestDelay: func() error { return errcode.New(errcode.NoQuorum, "resumed") },
	})
	ctx, ops := service.WithRequestID(t.Context(), "id"), []kv.Op{blocktest.Put("key", "value")}
	_, err := resumed.Write(t.Context(), node.Admin, &txn.Request{ID: "id", Ops: ops})
	expectCode(t, "Write", err, errcode.NoQuorum)
	_, err = resumed.SetFreeze(ctx, node.Admin, system.Freeze{Prefix: "app/", Reason: "test"})
	expectCode(t, "SetFreeze", err, errcode.NoQuorum)
	_, err = resumed.ChangeMembers(ctx, node.Admin, peer.MemberChange{Action: peer.MemberTransfer, Name: "voter-1"})
	expectCode(t, "ChangeMembers", err, errcode.NoQuorum)
	if _, err := resumed.Write(t.Context(), node.Admin, &txn.Request{Ops: ops}); err != nil {
		t.Errorf("Write without an ID: %v", err)
	}
}
