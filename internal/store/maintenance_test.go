package store

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestApplyRequestsMaintenanceAfterEnoughWork(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		s, chain := openStore(t, Options{Directory: t.TempDir()}), blocktest.NewChain()
		largePut := kv.Op{Kind: kv.Put, Key: []byte("large"), Value: make([]byte, minMaintenanceWork*bytesPerWorkUnit)}
		for _, step := range []struct {
			name        string
			delay       time.Duration
			ops         []kv.Op
			isRequested bool
		}{
			{"few keys", time.Second, buildRunOps(kv.Put, 0, minMaintenanceWork/2), false},
			{"as many again", 0, buildRunOps(kv.Put, 0, minMaintenanceWork/2), true},
			{"many keys at once afterwards", 0, buildRunOps(kv.Put, 0, minMaintenanceWork), false},
			{"a later empty block", maintenanceInterval, nil, true},
			{"a large value", maintenanceInterval, []kv.Op{largePut}, true},
		} {
			time.Sleep(step.delay)
			applyOps(t, s, chain, step.ops, false)
			requireEqual(t, "request after "+step.name, len(s.maintenanceDue) > 0, step.isRequested)
			if step.isRequested {
				<-s.maintenanceDue
			}
		}
	})
}
