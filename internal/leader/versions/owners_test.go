package versions

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
)

func buildExpiringPut(key string) kv.Op { return kv.Op{Key: []byte(key), ExpiresAt: 1} }

// publishOps commits ops as a publication.
func (f *fixture) publishOps(ops ...kv.Op) {
	f.t.Helper()
	scope, err := LoadScope(f.state, testPrefix)
	testutil.RequireNoError(f.t, err)
	owners := scope.NewOwners()
	for item := range f.state.Scan(kv.User, kv.Range{}) {
		owners.AddItem(&item)
	}
	f.commitOps(slices.Concat(ops, owners.BuildOps(f.state, testPrefix, nil), []kv.Op{BuildMarkOp(testPrefix)})...)
}

func (f *fixture) loadExtendedScope() (*Scope, []Version) {
	f.t.Helper()
	scope, err := LoadScope(f.state, testPrefix)
	testutil.RequireNoError(f.t, err)
	kept, err := List(f.state, testPrefix)
	testutil.RequireNoError(f.t, err)
	indexes, deadlines, err := LoadRetiredOwners(f.state, testPrefix, kept)
	testutil.RequireNoError(f.t, err)
	return scope.Extend(indexes, deadlines), kept
}

func TestRetiredOwnersAreBoundedAndCoverTheKeptVersions(t *testing.T) {
	f := &fixture{t: t, index: 1}
	for range 2 * maxAppliedCount {
		f.publishOps(buildExpiringPut("r/own"))
	}
	scope, _ := f.loadExtendedScope()
	for index := f.index - maxAppliedCount; index <= f.index; index++ {
		if scope.IsTemporary(index, 1) {
			t.Errorf("the key of the publication at index %d is temporary", index)
		}
	}
	if count := len(slices.Collect(f.state.Scan(kv.System, retiredOwners.Range()))); count != maxAppliedCount {
		t.Errorf("record count = %d, expected %d", count, maxAppliedCount)
	}
	for item := range f.state.ApplyOps(f.index+1, BuildUnmarkOps(testPrefix)).Scan(kv.System, kv.Range{}) {
		t.Errorf("record %q remains after the prefix is unmarked", item.Key)
	}
}

func TestVersionsWithoutARetirementOwnTheirKeys(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.commitOps(buildExpiringPut("r/own"), BuildMarkOp(testPrefix))
	f.commitOps(buildExpiringPut("r/own"), BuildMarkOp(testPrefix))
	f.publishOps(buildExpiringPut("r/own"))
	f.commitOps(kv.DeletePrefix(kv.User, testPrefix), buildExpiringPut("r/block"))
	if scope, _ := f.loadExtendedScope(); scope.IsTemporary(2, 1) || !scope.IsTemporary(f.index, 1) {
		t.Errorf("owner indexes = %v, expected 2 and not %d", scope.OwnerIndexes, f.index)
	}
}

func TestRemovedKeysArePaged(t *testing.T) {
	f := &fixture{t: t, index: 1}
	f.publishOps(buildExpiringPut("r/own"), buildPut("r/permanent", "1"))
	var blocks []kv.Op
	for i := range 600 {
		blocks = append(blocks, buildExpiringPut(fmt.Sprintf("r/%03d%s", i, strings.Repeat("k", 4000))))
	}
	f.commitOps(blocks...)
	targetIndex := f.index
	f.commitOps(kv.Op{Kind: kv.Delete, Key: blocks[0].Key})
	f.publishOps(kv.DeletePrefix(kv.User, []byte("r/1")))
	f.publishOps(kv.DeletePrefix(kv.User, testPrefix))
	scope, kept := f.loadExtendedScope()
	var removed [][]byte
	pageCount := 0
	for start := testPrefix; start != nil; pageCount++ {
		page, next, err := ListRemovedKeys(f.state, kept, scope, kv.Range{Start: start}, targetIndex)
		testutil.RequireNoError(t, err)
		removed, start = append(removed, page...), next
	}
	isKeyOf := func(key []byte, op kv.Op) bool { return slices.Equal(key, op.Key) }
	if pageCount != 3 || !slices.EqualFunc(removed, blocks[1:], isKeyOf) {
		t.Errorf("%d keys in %d pages, expected all blocks but the first in 3", len(removed), pageCount)
	}
}
