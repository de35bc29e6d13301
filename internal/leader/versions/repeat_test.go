package versions

import (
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
	const goodIndex, lastBadIndex = 2, 4
	for name, test := range map[string]struct {
		last          Version
		value         string
		ttl           time.Duration
		expectedIndex uint64
	}{
		"before the upgrade": {Version{}, "bad", time.Hour, goodIndex},
		"after the upgrade":  {Version{TTLDigest: 1, Summary: &txn.Summary{}}, "bad", time.Hour, goodIndex},
		"different value":    {Version{}, "worse", time.Hour, lastBadIndex},
		"different ttl":      {Version{}, "bad", 2 * time.Hour, lastBadIndex},
		"absolute deadline":  {Version{Summary: &txn.Summary{}}, "bad", time.Hour, lastBadIndex},
	} {
		f := &fixture{t: t, index: 1}
		applyValue := func(version Version, value string, ttl time.Duration) {
			elapsed := time.Duration(f.index) * 5 * time.Minute
			version.Time = time.Unix(0, int64(elapsed))
			f.commitVersion(version, BuildMarkOp(testPrefix), buildDeadlinePut("r/a", value, elapsed+ttl))
		}
		for _, value := range []string{"good", "bad", "bad"} {
			applyValue(Version{}, value, time.Hour)
		}
		applyValue(test.last, test.value, test.ttl)
		kept, err := List(f.state, testPrefix)
		testutil.RequireNoError(t, err)
		index, _, err := LoadOwnership(f.state, testPrefix).FindTarget(testPrefix, kept, txn.PreviousVersion, 0)
		if index != test.expectedIndex || err != nil {
			t.Errorf("%s: previous = %d, error = %v, expected %d", name, index, err, test.expectedIndex)
		}
	}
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
