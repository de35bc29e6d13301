package versions

import (
	"fmt"
	"math/rand/v2"
	"reflect"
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
	const goodIndex, badIndex = 2, 3
	for _, test := range []struct {
		key, value    string
		ttl           time.Duration
		expectedIndex uint64
	}{
		{"r/a", "bad", time.Hour, goodIndex},
		{"r/a", "bad", 59 * time.Minute, badIndex},
		{"r/a", "other", time.Hour, badIndex},
		{"r/added", "bad", time.Hour, badIndex},
	} {
		f, old := &fixture{t: t, index: 1}, Version{Time: time.Unix(1, 0)}
		f.commitVersion(old, BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "good", time.Hour))
		f.commitVersion(old, BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "bad", time.Hour))
		renewal := Version{Time: time.Unix(600, 0)}
		renewal.SetTTLDigest([]kv.Op{{Key: []byte(test.key), Value: []byte(test.value), TTL: test.ttl}})
		f.commitVersion(renewal, BuildMarkOp(testPrefix), ownerIndexes.Put(string(testPrefix), nil),
			buildDeadlinePut(test.key, test.value, 10*time.Minute+test.ttl))
		kept, err := List(f.state, testPrefix)
		testutil.RequireNoError(t, err)
		if index, _, err := FindTarget(testPrefix, kept, txn.PreviousVersion); index != test.expectedIndex {
			t.Errorf("%+v: previous = %d, error = %v", test, index, err)
		}
	}
}

func TestApplyIsARepeatExactlyIfItRestoresThePrecedingVersion(t *testing.T) {
	f, random := &fixture{t: t, index: 1}, rand.New(rand.NewPCG(1, 0))
	drawOps := func() (ops []kv.Op) {
		for range random.IntN(3) {
			put := buildPut(fmt.Sprint("r/", random.IntN(2)), fmt.Sprint(random.IntN(2)))
			choices := []kv.Op{put, put, {Kind: kv.Delete, Key: put.Key}, kv.DeletePrefix(kv.User, put.Key)}
			ops = append(ops, choices[random.IntN(len(choices))])
		}
		return ops
	}
	var precedingValues map[string]string
	for range 200 {
		if precedingValues != nil {
			f.commitOps(drawOps()...)
		}
		f.commitOps(append(drawOps(), BuildMarkOp(testPrefix), ownerIndexes.Put(string(testPrefix), nil))...)
		values := map[string]string{}
		for item := range f.state.Scan(kv.User, kv.Range{}) {
			values[string(item.Key)] = string(item.Value)
		}
		kept, err := List(f.state, testPrefix)
		testutil.RequireNoError(t, err)
		if kept[0].IsRepeat != reflect.DeepEqual(values, precedingValues) {
			t.Fatalf("index %d: IsRepeat = %t for %v after %v", f.index, kept[0].IsRepeat, values, precedingValues)
		}
		precedingValues = values
	}
}

func TestTTLDigestIsDroppedOnlyAfterAnEditOfItsEntries(t *testing.T) {
	const digest = 7
	for key, expectedAfterEdit := range map[string]uint64{
		"r/entry": 0, "r/dated": digest, "r/block": digest, "r/n/entry": digest,
	} {
		f := &fixture{t: t, index: 1}
		f.commitOps(BuildMarkOp(testPrefix))
		f.commitOps(BuildMarkOp([]byte("r/n/")), buildDeadlinePut("r/n/entry", "1", time.Hour+1))
		f.commitOps(buildDeadlinePut("r/block", "1", time.Hour+1))
		f.commitVersion(Version{TTLDigest: digest}, BuildMarkOp(testPrefix),
			buildDeadlinePut("r/entry", "1", time.Hour+1), buildDeadlinePut("r/dated", "1", time.Hour))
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
