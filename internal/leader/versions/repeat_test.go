package versions

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func buildDeadlinePut(key, value string, deadline time.Duration) kv.Op {
	return kv.Op{Key: []byte(key), Value: []byte(value), ExpiresAt: int64(deadline)}
}

func TestPreviousSkipsRenewalsOfAVersionWithoutADigest(t *testing.T) {
	const goodIndex = 2
	f := &fixture{t: t, index: 1}
	f.commitOps(BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "good", time.Hour))
	f.commitOps(BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "bad", time.Hour))
	renewal := Version{Time: time.Time{}.Add(time.Minute)}
	renewal.SetTTLDigest([]kv.Op{{Key: []byte("r/a"), Value: []byte("bad"), TTL: time.Hour}})
	f.commitVersion(renewal, BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "bad", time.Hour+time.Minute))
	kept, err := List(f.state, testPrefix)
	testutil.RequireNoError(t, err)
	index, _, err := FindTarget(testPrefix, kept, txn.PreviousVersion)
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "A rollback can stop at a file that was applied twice", func() error {
		if index != goodIndex {
			return fmt.Errorf("previous = %d, expected %d", index, goodIndex)
		}
		return nil
	})
}

func TestTTLDigestIsDroppedOnlyAfterAnEditOfItsEntries(t *testing.T) {
	const digest = 7
	for key, expectedAfterEdit := range map[string]uint64{"r/entry": 0, "r/block": digest, "r/n/entry": digest} {
		f := &fixture{t: t, index: 1}
		f.commitOps(BuildMarkOp(testPrefix))
		f.commitOps(BuildMarkOp([]byte("r/n/")), buildDeadlinePut("r/n/entry", "1", time.Hour))
		f.commitOps(buildDeadlinePut("r/block", "1", time.Hour))
		f.commitVersion(Version{TTLDigest: digest},
			BuildMarkOp(testPrefix), buildDeadlinePut("r/entry", "1", time.Hour))
		f.commitOps(buildPut(key, "edited"))
		kept, err := List(f.state, testPrefix)
		testutil.RequireNoError(t, err)
		ownership := LoadOwnership(f.state, testPrefix)
		applied := ownership.GetScope(ownership.Root).SelectApplied(kept)
		for index, expected := range map[uint64]uint64{f.index - 1: digest, f.index: expectedAfterEdit} {
			if actual, err := ownership.FindTTLDigest(applied, index); actual != expected || err != nil {
				t.Errorf("edit of %q: digest at index %d = %d, error = %v, expected %d",
					key, index, actual, err, expected)
			}
		}
	}
}

func TestNestedRuleSetWithoutOwnerRecordsOwnsTheKeysOfItsMark(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.commitOps(BuildMarkOp(testPrefix), ownerIndexes.Put(string(testPrefix), nil))
	f.commitOps(BuildMarkOp([]byte("r/n/")), buildDeadlinePut("r/n/a", "1", time.Hour))
	item, _ := f.state.GetItem(kv.User, []byte("r/n/a"))
	if isTemporary, err := LoadOwnership(f.state, testPrefix).WasTemporary(&item, f.index); isTemporary || err != nil {
		t.Errorf("WasTemporary = %t, error = %v, expected false", isTemporary, err)
	}
}
