package restore

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/lease"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

func TestRestoreEndsOnlyTheLeasesThatHaveLostAKey(t *testing.T) {
	const untouched, rewritten, extended, reacquired = 1, 2, 3, 4
	content, saved := readVersion1Backup(t)
	source, admin, chain := restoreBackup(t, content, saved), &system.Token{Admin: true}, blocktest.NewChain()
	chain.Head = source.Head()
	commitOps := func(ops ...kv.Op) {
		indexOps, err := lease.BuildAttachOps(source.Acquire(), writeset.New(ops), admin.WriteGrant(), 0)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, source.Apply(chain.SealOps(append(ops, indexOps...)...)))
	}
	attachKey := func(id int64, name string) {
		op := kv.Op{Key: []byte(name + string(rune('0'+id)))}
		op.LeaseID = id
		commitOps(op)
	}
	for id := int64(untouched); id <= reacquired; id++ {
		commitOps(lease.BuildGrantOps(source.Acquire(), &txn.LeaseChange{ID: id, TTL: time.Minute}, admin)...)
		attachKey(id, "first")
	}
	attachKey(reacquired, "second")
	commitOps(kv.DeletePrefix(kv.User, []byte("second")))
	var encoded bytes.Buffer
	view := source.Acquire()
	testutil.RequireNoError(t, backup.Write(&encoded, backup.NewHeader(view.Position(), view.Stamp()), view))
	attachKey(rewritten, "first")
	attachKey(extended, "second")
	attachKey(reacquired, "second")
	later, err := ReadViewAccess(source.Acquire(), "later")
	testutil.RequireNoError(t, err)

	options := Options{LaterStates: []*AccessState{later}}
	plan, err := CreatePlan(bytes.NewReader(encoded.Bytes()), options, saved.Time.Add(time.Hour))
	testutil.RequireNoError(t, err)
	directory := filepath.Join(t.TempDir(), "store")
	testutil.RequireNoError(t, plan.createStore(directory, &encoded))
	restored, err := store.Open(store.Options{Directory: directory, Voter: true})
	testutil.RequireNoError(t, err)
	defer restored.Close()
	for id, expected := range map[int64]bool{untouched: true, rewritten: true, extended: false, reacquired: false} {
		query := &txn.LeaseQuery{Kind: txn.RenewLease, ID: id}
		answer := lease.NewTable().AnswerQuery(restored.Acquire(), query, admin.WriteGrant(), plan.FirstIndex, 0)
		if isRenewed := answer.TTL > 0; isRenewed != expected {
			t.Errorf("lease %d: isRenewed = %t, expected %t", id, isRenewed, expected)
		}
	}
}
