package migration_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/test/upgrade/fixture"
)

func runForEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Helper()
	for _, release := range fixture.Releases {
		if fixture.IsAtLeast(release, fixture.Release40c47cac) {
			continue // Its records need no migration.
		}
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func (h *harness) migrate() {
	h.Helper()
	h.electLeader()
	h.runUntilPhase(system.MigrationFinished)
}

// disownedKeys holds, by release, the published keys whose owner it did not record. 2d8a7d4 takes them for
// temporary keys too, so no apply deletes them.
var disownedKeys = map[string][]string{
	// It recorded only the last apply of a prefix, which left these keys as they were.
	fixture.ReleaseB42310f: {"feed/published-deadline", "feed/published-unchanged"},
	// The first apply of a nested rule set did not inherit the entries of the outer one.
	fixture.ReleaseCa4a3d0: {"team/eu/published-inherited"},
}

func TestMigrationChangesOnlyOwnersAndDelays(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, release string) {
		h := newHarness(t, release)
		before := h.state
		h.migrate()
		if index := h.state.Position().Index; index != before.Position().Index {
			t.Errorf("index = %d, expected %d", index, before.Position().Index)
		}
		for expected := range before.Scan(kv.User, kv.Range{}) {
			actual, _ := h.state.GetItem(kv.User, expected.Key)
			expected.IsPublished = bytes.Contains(expected.Key, []byte("/published-")) &&
				!slices.Contains(disownedKeys[release], string(expected.Key))
			if expected.ExpiresAt != 0 {
				// The recorded delay has the error of a round trip, and the migration adds 100 ms.
				delay := time.Duration(actual.ElapsedDeadline - expected.ExpiresAt)
				extra := delay - h.record.ExpiryDelays[string(actual.Key)]
				if extra < 90*time.Millisecond || extra > 110*time.Millisecond {
					t.Errorf("key %q expires %s later than its release would have deleted it", actual.Key, extra)
				}
				expected.ElapsedDeadline = actual.ElapsedDeadline
			}
			if fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Errorf("key %q is %+v, expected %+v", expected.Key, actual, expected)
			}
		}
		for _, table := range []string{"clock-steps", "version-o", "version-r", "version-d", "migration-"} {
			for record := range h.state.Scan(kv.System, kv.PrefixRange([]byte(table))) {
				t.Errorf("record %q remains", record.Key)
			}
		}
	})
}

// addLargeKeptValue gives the first version of feed/ an expiring entry that no block can hold.
func (h *harness) addLargeKeptValue() {
	h.Helper()
	for record := range h.state.Scan(kv.System, kv.PrefixRange([]byte("undo/"))) {
		var failure error
		for entry := range versions.ScanUndoRecord(record, &failure) {
			if string(entry.Key) == "feed/published-good" && entry.Existed {
				entry.Key, entry.Previous.Value = []byte("feed/~large"), make([]byte, 600<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(entry.Previous.Value) // It never fails.
				seriesName, _, _ := bytes.Cut(record.Key, []byte("feed/"))
				record.Key = slices.Concat(seriesName, entry.Key)
				record.Value = versions.AppendIndexedUndoEntry(nil, entry)
				h.state.Model = h.state.WithItems(kv.System, record)
				return
			}
		}
	}
	h.Fatal("no undo record has feed/published-good")
}

func TestMigrationSurvivesTheLeadersDeathAtEachBlock(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, release string) {
		reference := newHarness(t, release)
		reference.addLargeKeptValue()
		initial := reference.state
		reference.migrate()
		expected := describeState(t, reference.state)
		if !slices.ContainsFunc(expected, func(line string) bool {
			return strings.Contains(line, "feed/~large") && strings.Contains(line, "IsPublished:true")
		}) {
			t.Fatal("the large kept value was not converted")
		}
		requireSameState(t, "the view before the switch", describeView(t, initial), expected)
		for blockCount := 1; blockCount < reference.blockCount; blockCount++ {
			h := newHarness(t, release)
			h.state, h.fatalBlockCount = initial, blockCount
			for h.electLeader(); h.term == 1; {
				h.tickLeader()
			}
			description := fmt.Sprintf("after a death at block %d, in phase %q", blockCount, h.getPhase())
			requireSameState(t, "the view "+description, describeView(t, h.state), expected)
			h.runUntilPhase(system.MigrationFinished)
			requireSameState(t, "the result "+description, describeState(t, h.state), expected)
		}
	})
}

func TestLargeKeptValueIsNotWrittenAfterItsDeletion(t *testing.T) {
	t.Parallel()
	h := newHarness(t, fixture.Release2d8a7d4)
	h.addLargeKeptValue()
	for h.electLeader(); h.state.CountOpenStagings() == 0; {
		h.tickLeader()
	}
	testutil.RequireNoError(t, h.submitRequest(txn.Request{Ops: versions.BuildUnmarkOps([]byte("feed/"))}).Err)
	h.runUntilPhase(system.MigrationFinished)
	for record := range h.state.Scan(kv.System, kv.Range{}) {
		if bytes.HasSuffix(record.Key, []byte("feed/~large")) {
			t.Errorf("record %q exists after its prefix was unmarked", record.Key)
		}
	}
	if count := h.state.CountOpenStagings(); count != 0 {
		t.Errorf("%d stagings are open, expected none", count)
	}
}

// drawRequest returns a write to one of keys, or a command on the rule set of that key.
func drawRequest(random *rand.Rand, keys [][]byte, commandPercent int) txn.Request {
	key, value := keys[random.IntN(len(keys))], fmt.Append(nil, random.IntN(3))
	prefix := key[:bytes.LastIndexByte(key, '/')+1]
	if random.IntN(4) == 0 {
		value = bytes.Repeat(value, 100<<10) // The leader evaluates it in the background, and stages it.
	}
	switch kind, isWrite := random.IntN(5), random.IntN(100) >= commandPercent; {
	case isWrite && kind < 2:
		return txn.Request{Ops: []kv.Op{{Key: key, Value: value, TTL: time.Hour}}}
	case isWrite && kind < 4:
		return txn.Request{Ops: []kv.Op{{Key: key, Value: value}}}
	case isWrite:
		return txn.Request{Ops: []kv.Op{{Kind: kv.Delete, Key: key}}}
	case kind == 0:
		return txn.Request{Ops: []kv.Op{kv.DeletePrefix(kv.User, prefix)}}
	case kind == 1:
		return txn.Request{Ops: versions.BuildUnmarkOps(prefix)}
	case kind == 2:
		return buildPublication(prefix, "", kv.Op{Key: key, Value: value, TTL: time.Hour})
	default:
		return buildPublication(prefix, txn.PreviousVersion)
	}
}

// buildPublication returns the apply of puts, or the rollback to target.
func buildPublication(prefix []byte, target string, puts ...kv.Op) txn.Request {
	intent := &txn.Intent{Target: target, Confirmed: txn.Confirmation{All: true}}
	ops := slices.Concat([]kv.Op{kv.DeletePrefix(kv.User, prefix)}, puts, []kv.Op{versions.BuildMarkOp(prefix)})
	return txn.Request{Ops: ops, Publication: &txn.Publication{Prefix: prefix, IsComplete: true, Intent: intent}}
}

// The oracle is a cluster that gets the same requests after its migration has finished.
func TestRequestsDuringTheMigrationActAsAfterIt(t *testing.T) {
	t.Parallel()
	const seedCount, requestCount = 16, 15
	phases := []system.MigrationPhase{
		system.MigratingRemovedKeys, system.MigratingVersions, system.MigratingKeys, system.MigratingKeptValues,
	}
	runForEachRelease(t, func(t *testing.T, release string) {
		reference := newHarness(t, release)
		keys := [][]byte{[]byte("deleted/temporary-1"), []byte("recreated/temporary-1"), []byte("block/new")}
		for item := range reference.state.Scan(kv.User, kv.Range{}) {
			keys = append(keys, item.Key)
		}
		reference.migrate()
		for seed := range seedCount {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			h, oracle := newHarness(t, release), newHarness(t, release)
			h.random, oracle.state = random, reference.state
			oracle.electLeader()
			h.electLeader()
			h.runUntilPhase(phases[seed%len(phases)])
			for number := range requestCount {
				if random.IntN(10) == 0 {
					h.fatalBlockCount = h.blockCount + 1 + random.IntN(3)
				}
				request := drawRequest(random, keys, seed/len(phases)*25)
				request.ID = fmt.Sprint(number)
				actual, expected := h.submitRequest(request), oracle.submitRequest(request)
				if errcode.Of(actual.Err) != errcode.Of(expected.Err) || actual.Result.Index != expected.Result.Index {
					t.Fatalf("seed %d: request %d has index %d and error %v, expected %d and %v", seed, number,
						actual.Result.Index, actual.Err, expected.Result.Index, expected.Err)
				}
			}
			h.runUntilPhase(system.MigrationFinished)
			requireSameState(t, fmt.Sprintf("seed %d", seed), describeState(t, h.state), describeState(t, oracle.state))
		}
	})
}

func TestRemovedKeyStaysReplacedOrLifted(t *testing.T) {
	t.Parallel()
	lifted, replaced, restored := "deleted/temporary-1", "recreated/temporary-1", "deleted/temporary-lifted"
	h := newHarness(t, fixture.Release2d8a7d4)
	h.electLeader()
	for _, request := range []txn.Request{
		{Ops: []kv.Op{{Key: []byte(lifted), TTL: time.Hour}, {Key: []byte(replaced), TTL: time.Hour}}},
		{Ops: []kv.Op{{Kind: kv.Delete, Key: []byte(lifted)}}},
		buildPublication([]byte("deleted/"), "first"),
	} {
		testutil.RequireNoError(t, h.submitRequest(request).Err)
	}
	for key, isExpected := range map[string]bool{lifted: false, replaced: true, restored: true} {
		values, err := versions.LoadValues(h.state, []byte(key))
		if err != nil || (values.Visible != nil) != isExpected || values.Removed != nil {
			t.Errorf("key %q has %+v and error %v, expected existence %t and no removed value", key, values, err,
				isExpected)
		}
	}
}

func TestPutIsNotDelayedByTheConversionOfRuleSets(t *testing.T) {
	t.Parallel()
	h := newHarness(t, fixture.Release2d8a7d4)
	h.electLeader()
	reply := h.submitRequest(txn.Request{Ops: []kv.Op{{Key: []byte("block/new"), TTL: time.Hour}}})
	if reply.Err != nil || h.getPhase() != system.MigratingRemovedKeys {
		t.Errorf("the put ended with error %v in phase %q, expected success in the first", reply.Err, h.getPhase())
	}
}

func TestRollbackRefusesAnItemWithoutAnOwner(t *testing.T) {
	t.Parallel()
	h := newHarness(t, fixture.Release2d8a7d4)
	logged, _ := h.state.GetItem(kv.User, []byte("feed/published-ttl"))
	h.migrate()
	converted, _ := h.state.GetItem(kv.User, logged.Key)
	testutil.RequireNoError(t, migration.CheckRestoredItem(h.state, &logged, logged.ModIndex)) // It is still stored.
	testutil.RequireNoError(t, h.submitRequest(txn.Request{Ops: []kv.Op{{Kind: kv.Delete, Key: logged.Key}}}).Err)
	testutil.RequireNoError(t, migration.CheckRestoredItem(h.state, &converted, logged.ModIndex))
	if err := migration.CheckRestoredItem(h.state, &logged, logged.ModIndex); errcode.Of(err) != errcode.NotFound {
		t.Errorf("error = %v, expected code %q", err, errcode.NotFound)
	}
}

func TestUnconvertedKeyExpiresAfterItsDelay(t *testing.T) {
	t.Parallel()
	h := newHarness(t, fixture.Release2d8a7d4)
	item, _ := h.state.GetItem(kv.User, []byte("unmarked/temporary-1"))
	delay := h.record.ExpiryDelays[string(item.Key)]
	h.electLeader()
	for _, age := range []time.Duration{0, delay, delay + time.Second} {
		h.clusterTime.Elapsed = item.ExpiresAt + int64(age)
		h.core.SetTime(h.now, h.clusterTime)
		h.core.FinishExpiryScan(expiry.CollectItems(slices.Values([]kv.Item{item}), h.clusterTime))
		h.tickLeader()
		h.tickLeader()
		_, exists := h.state.GetItem(kv.User, item.Key)
		if exists != (age <= delay) || h.getPhase() != system.MigratingRemovedKeys {
			t.Fatalf("%s after its expires_at, in phase %q, the existence of a key with a delay of %s is %t",
				age, h.getPhase(), delay, exists)
		}
	}
	if deadline := migration.FindDeadline(h.state, item); deadline.ElapsedDeadline < item.ExpiresAt+int64(delay) {
		t.Errorf("a site reports the deadline %+v, expected one with a delay of %s", deadline, delay)
	}
}

// A rule set of format 2 remembered the owners for its last 200 publications, but an outer one can keep older states.
func TestRollbackRefusesAKeptValueWhoseOwnerWasForgotten(t *testing.T) {
	t.Parallel()
	h := newHarness(t, fixture.Release2d8a7d4)
	hash := sha256.Sum256([]byte("team/eu/"))
	keyPrefix, index := fmt.Appendf(nil, "version-retired/%x/", hash[:16]), h.state.Position().Index
	ops := []kv.Op{kv.DeletePrefix(kv.System, keyPrefix)}
	for number := range uint64(200) {
		key := fmt.Appendf(slices.Clip(keyPrefix), "%016x", index+number)
		ops = append(ops, kv.Op{Space: kv.System, Key: key, Value: []byte("{}")})
	}
	h.state.Model = h.state.ApplyOps(index, ops)
	h.migrate()
	rollback := buildPublication([]byte("team/"), "whole")
	rollback.Publication.Prune = true
	if err := h.submitRequest(rollback).Err; !strings.Contains(fmt.Sprint(err), "team/eu/published-inherited") {
		t.Errorf("error = %v, expected one that names the nested key", err)
	}
	testutil.RequireNoError(t, h.submitRequest(buildPublication([]byte("team/"), "whole")).Err)
}

func TestMigrationDeclaresTheCollectionsOfFormat2(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, release string) {
		h := newHarness(t, release)
		expected := map[string]system.CollectionType{}
		for item := range h.state.Scan(kv.User, kv.Range{}) {
			name, _, isMember := strings.Cut(string(item.Key), "/")
			if isMember && name != "" && !strings.ContainsAny(name, ":.") {
				expected[name+"/"] = system.Untyped
			}
		}
		h.migrate()
		reply := h.submitRequest(txn.Request{Ops: []kv.Op{{Key: []byte("later/key"), Value: []byte("1")}}})
		testutil.RequireNoError(t, reply.Err)
		actual := map[string]system.CollectionType{}
		for record := range h.state.Scan(kv.System, system.Collections.Range()) {
			collectionType, err := system.Collections.Decode(record)
			testutil.RequireNoError(t, err)
			actual[string(record.Key[len(system.Collections):])] = collectionType
		}
		if len(expected) == 0 || !maps.Equal(actual, expected) {
			t.Errorf("collections = %v, expected %v", actual, expected)
		}
	})
}
