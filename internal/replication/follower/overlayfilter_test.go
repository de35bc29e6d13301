package follower

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// buildOverlayOp returns an operation on the record or the entries of one of three overlays.
func (g *logGenerator) buildOverlayOp() kv.Op {
	chooseID := func() system.OverlayID { return system.OverlayID(g.random.IntN(3)) }
	id, key := chooseID(), g.chooseKey()
	switch g.random.IntN(12) {
	case 0:
		return id.BuildEntriesDeletion()
	case 1, 2:
		start, end := id.BuildEntryKey([]byte(key)), chooseID().BuildEntryKey([]byte(g.chooseKey()))
		return kv.Op{Kind: kv.DeleteRange, Space: kv.System, Key: start, End: end}
	case 3:
		return id.BuildEntryDeletion([]byte(key))
	case 4:
		record := system.Overlay{
			ID: id, Prefix: []byte([]string{"", "a/x/1", secret}[id]), Rollout: &system.Rollout{Author: secret},
		}
		return record.BuildPutOp()
	}
	return id.BuildEntryOp(new(blocktest.Put(key, g.buildValue(key))))
}

// listOverlayItems returns the entries under prefixes, and the IDs of the records whose prefix lacks the secret.
func listOverlayItems(t *testing.T, state kv.Reader, prefixes []string) (items []string) {
	for item := range state.Scan(kv.System, system.GetAllOverlayEntryKeys()) {
		_, userKey, _ := system.ParseOverlayEntryKey(item.Key)
		isUnder := func(prefix string) bool { return strings.HasPrefix(string(userKey), prefix) }
		if slices.ContainsFunc(prefixes, isUnder) {
			items = append(items, fmt.Sprintf("%s=%s %d", item.Key, item.Value, item.ModIndex))
		}
	}
	records, err := system.ListOverlays(state)
	testutil.RequireNoError(t, err)
	for _, record := range records {
		if string(record.Prefix) != secret {
			items = append(items, fmt.Sprint(record.ID, record.ModIndex))
		}
	}
	return items
}

func TestScopedFollowerGetsOnlyTheOverlaysOfItsScope(t *testing.T) {
	log, upstream, follower := newLogGenerator(1), newScopedNode(t), newScopedNode(t)
	scope := system.NewScope("shop", []string{"a/x/", "b/", "c"})
	appendBlock := func() {
		ops := []kv.Op{log.buildOverlayOp(), log.buildOverlayOp()}
		sealed := log.SealBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}})
		var err error
		log.model, _, err = log.model.ApplyBlock(sealed)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, upstream.Store.Apply(sealed))
	}
	for range 30 { // These arrive in the snapshot.
		appendBlock()
	}
	disconnect := follower.connect(upstream, scope)
	defer disconnect()
	for range 300 {
		follower.waitForHead(log.Head, scope)
		actual := listOverlayItems(t, follower.Store.Acquire(), []string{""})
		if expected := listOverlayItems(t, log.model, scope.GetPrefixes()); !slices.Equal(actual, expected) {
			t.Fatalf("overlays at block %d = %q, expected %q", log.Head.Sequence, actual, expected)
		}
		appendBlock()
	}
	// A record has its prefix in base64.
	stream := decompressStream(disconnect())
	if bytes.Contains(stream, []byte(secret)) || bytes.Contains(stream, []byte("U0VDUkVU")) {
		t.Error("the stream has a key, a value, a prefix or an author outside the scope")
	}
}
