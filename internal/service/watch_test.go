package service_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// refusingNode fails its check of readiness with cause.
type refusingNode struct {
	*servicetest.Node
	cause error
}

func (n *refusingNode) CheckReady() error { return n.cause }

func TestWatchOfALostLogCannotResume(t *testing.T) {
	for cause, expected := range map[error]errcode.Code{
		service.ErrDiverged: errcode.HistoryMismatch, service.ErrContradicted: errcode.Compacted,
	} {
		node := &refusingNode{Node: servicetest.Start(t, servicetest.Options{})}
		watched := service.New(service.Config{Store: node.Store, Node: node, Leader: node.Node})
		watch, err := watched.OpenWatch(t.Context(), service.LocalReader, service.WatchOptions{},
			&service.ReadOptions{})
		testutil.RequireNoError(t, err)
		node.CommitOps(kv.Op{Key: []byte("key")})
		node.cause = cause
		_, err = watch.Next(t.Context())
		if watch.Close(); errcode.Of(err) != expected {
			t.Errorf("error = %v, expected %s", err, expected)
		}
	}
}
