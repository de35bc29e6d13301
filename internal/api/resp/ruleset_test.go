package resp

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// publishMembers applies a version of block/, as a rollout to the node's site if isRollout.
func (f *fixture) publishMembers(ttl time.Duration, isRollout bool, names ...string) uint64 {
	prefix := kv.PrefixRange([]byte("block/"))
	request := &txn.Request{
		Ops: []kv.Op{{Kind: kv.DeleteRange, Key: prefix.Start, End: prefix.End}},
		Publication: &txn.Publication{
			Prefix: prefix.Start, IsComplete: true, Intent: &txn.Intent{Confirmed: txn.Confirmation{Loss: true}},
		},
	}
	for _, name := range names {
		request.Ops = append(request.Ops, kv.Op{Key: []byte("block/" + name), Value: []byte("feed"), TTL: ttl})
	}
	request.Ops = append(request.Ops, versions.BuildMarkOp(prefix.Start))
	if isRollout {
		sites := []system.Site{{Name: "edge", Address: "edge.invalid:7000"}}
		_, err := f.Service.AddSites(f.t.Context(), f.Admin, sites)
		testutil.RequireNoError(f.t, err)
		f.Service.SetSite(overlay.Site{Name: "edge", IsNode: true})
		request.Overlay = &txn.OverlayChange{Action: txn.StartRollout, Selectors: []string{"site=edge"}}
	}
	result, err := f.Service.Write(f.t.Context(), f.Admin, request)
	testutil.RequireNoError(f.t, err)
	return result.Index
}

func (f *fixture) finishRollout(rolloutID uint64) {
	_, err := f.Service.Write(f.t.Context(), f.Admin, &txn.Request{
		Overlay: &txn.OverlayChange{Action: txn.FinishRollout, Prefix: []byte("block/"), RolloutID: rolloutID},
	})
	testutil.RequireNoError(f.t, err)
}

func TestDeleteBeforeASetInOneBlockRemovesTheEntry(t *testing.T) {
	f := startFixture(t, Config{})
	f.publishMembers(time.Hour, false, "a")
	c := f.connect()
	c.runScript(authenticate)
	c.runScript("MULTI => +OK\nDEL block/a => +QUEUED\nSET block/a short EX 60 => +QUEUED\nEXEC => *[:1 +OK]")
	c.runScript("GET block/a => short")
	read, err := f.Service.OpenRead(t.Context(), f.Admin, &service.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer read.Release()
	if hidden, err := read.MatchHiddenValues(nil)([]byte("block/a")); hidden != nil || err != nil {
		t.Errorf("hidden value = %+v, error = %v, expected neither", hidden, err)
	}
}

func TestSetAddKeepsAMemberThatARolloutDrops(t *testing.T) {
	f := startFixture(t, Config{})
	f.publishMembers(0, false, "a", "b", "c", "d", "e", "f", "g", "h")
	rolloutID := f.publishMembers(0, true, "e", "f", "g", "h")
	c := f.connect()
	c.runScript(authenticate)
	c.runScript("SISMEMBER block a => :0\nSADD block a => :0\nSISMEMBER block a => :1")
	c.runPipeline("SADD block b e new => :1\nSADD block c => :0\nSADD block c => :0")
	f.finishRollout(rolloutID)
	c.runScript("MGET block/a block/b block/c block/d block/new => *[feed feed feed $-1 1]")
}

func TestSetIfAbsentFailsWhereARolloutDropsItsKey(t *testing.T) {
	f := startFixture(t, Config{})
	f.publishMembers(0, false, "a", "b", "c")
	f.publishMembers(0, true, "b", "c")
	c := f.connect()
	c.runScript(authenticate)
	const refusal = " => -ERR condition_failed...\n"
	c.runScript("SET block/a own NX" + refusal + "SETNX block/a own" + refusal + "HSETNX block a own" + refusal +
		"SET block/b own NX => $-1")
	c.runPipeline("SET block/new own NX => +OK\nSET block/a own NX" + refusal + "SET block/other own => +OK")
	f.Service.SetSite(overlay.Site{Name: "other"})
	c.runScript("SET block/a own NX => $-1\nGET block/a => feed")
}

func TestDeletionCountsOnlyKeysOfTheBaseInAnyBatch(t *testing.T) {
	f := startFixture(t, Config{})
	f.publishMembers(0, false, "kept", "old")
	f.publishMembers(0, true, "a", "b", "c", "d", "kept", "old")
	c := f.connect()
	c.runScript(authenticate)
	c.runScript("DEL block/a => :0\nSREM block b => :0\nDEL block/old => :1")
	c.runPipeline("DEL block/c => :0\nSREM block d => :0")
	c.runScript("SMEMBERS block => *[kept]")
}

func TestExpireIfLaterNeverShortensAHiddenValue(t *testing.T) {
	f := startFixture(t, Config{})
	c := f.connect()
	c.runScript(authenticate)
	c.runScript("SET block/a incident EX 7500 => +OK\nSET block/b incident EX 7500 => +OK")
	f.publishMembers(time.Minute, false, "a", "b")
	c.runScript("GET block/a => feed\nEXPIRE block/a 600 GT => :0\nEXPIRE block/a 9500 GT => :1\nTTL block/a => :9...")
	f.SetStaleness(servicetest.UnknownStaleness) // The node cannot tell which deadline is later.
	c.runScript("EXPIRE block/b 600 GT => :1")
	f.SetStaleness(0)
	c.runScript("TTL block/b => :7...")
}
