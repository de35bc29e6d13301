package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
)

func drawRecordOp(random *rand.Rand) kv.Op {
	prefix := "ababab"[random.IntN(2):][:random.IntN(5)]
	guard := system.Guard{Prefix: prefix, MaxValueSize: random.IntN(3), Schema: []string{"", "{}"}[random.IntN(2)]}
	choices := []kv.Op{
		system.Guards.Put(prefix, guard), system.Guards.Delete(prefix), system.Freezes.Delete(prefix),
		system.Freezes.Put(prefix, system.Freeze{Prefix: prefix, Reason: strings.Repeat("r", random.IntN(3))}),
		versions.BuildMarkOp([]byte(prefix)), versions.Marks.Delete(prefix), versions.Unmarks.Put(prefix, true),
		{Key: []byte(prefix + "key")}, kv.DeletePrefix(kv.System, system.Guards.Key(prefix+"ab")),
	}
	return choices[random.IntN(len(choices))]
}

func TestFollowWritesAndLoadMatchingAgreeWithLoad(t *testing.T) {
	hasSameSizes := func(a, b *Rule) bool {
		hasSameIndex := a.guard == nil || a.guard.modIndex == b.guard.modIndex
		return a.guardSize == b.guardSize && a.freezeSize == b.freezeSize && hasSameIndex
	}
	for seed := range uint64(50) {
		random, state := rand.New(rand.NewPCG(seed, 1)), &writeset.Stack{Base: kvtest.Model{}}
		var rules, loaded Rules
		for index := uint64(2); index < 30; index++ {
			writes := writeset.New([]kv.Op{drawRecordOp(random), drawRecordOp(random), drawRecordOp(random)})
			state.Push(writeset.Layer{Set: writes, Sequence: index, Index: index})
			followed, err := rules.FollowWrites(state, writes)
			if testutil.RequireNoError(t, err); !rules.Equal(loaded) {
				t.Fatalf("seed %d, index %d: FollowWrites has changed the previous rules", seed, index)
			}
			loaded, err = Load(state)
			testutil.RequireNoError(t, err)
			if rules = followed; !rules.Equal(loaded) || !slices.EqualFunc(rules, loaded, hasSameSizes) {
				t.Fatalf("seed %d, index %d: FollowWrites differs from Load", seed, index)
			}
			if matched, err := LoadMatching(state, writes); err != nil || !matched.Equal(loaded.Match(writes)) {
				t.Fatalf("seed %d, index %d: LoadMatching differs from Match, with error %v", seed, index, err)
			}
		}
	}
}

// The leader holds a rule for each record of these tables, so one without a quota would grow without a limit.
func TestEveryRecordTableHasAQuota(t *testing.T) {
	for _, table := range recordTables {
		rule, record := &Rule{}, &kv.Item{Key: table.keys.Start, Value: []byte("{}")}
		_, err := table.setRecord(&ruleLoader{}, rule, record)
		testutil.RequireNoError(t, err)
		if !slices.ContainsFunc(quotas, func(q quota) bool { return q.measureRule(rule) > 0 }) {
			t.Errorf("no quota counts the records under %q", table.keys.Start)
		}
	}
}

func TestQuotasHoldForEachTokenAndForTheCluster(t *testing.T) {
	const recordSize = 1 << 20
	team, other := system.Grant{kv.PrefixRange([]byte("a/"))}, system.Grant{kv.PrefixRange([]byte("b/"))}
	everything := system.Grant{kv.PrefixRange(nil)}
	for _, q := range quotas {
		// fillRules returns count rules under prefix, each with a record of every kind.
		fillRules := func(prefix string, count, size int) (rules Rules) {
			for i := range count {
				keys := kv.PrefixRange(fmt.Appendf(nil, "%s%07d", prefix, i))
				rules = append(rules, &Rule{Keys: keys, guardSize: size, freezeSize: size, wasUnmarked: true})
			}
			return rules
		}
		count := q.perToken.count
		full := fillRules("a/", count*adminQuotaFactor, 1)
		put := func(prefix string) kv.Op {
			return kv.Op{Space: kv.System, Key: append(slices.Clip(q.keys.Start), prefix...), Value: []byte("{}")}
		}
		type row struct {
			name     string
			rules    Rules
			op       kv.Op
			grant    system.Grant
			isAdmin  bool
			expected errcode.Code
		}
		removal := kv.Op{Kind: kv.Delete, Space: kv.System, Key: put("a/0000000").Key}
		busyOther := slices.Concat(full[:count*clusterQuotaFactor], fillRules("b/", count/2, 1))
		rows := []row{
			{"last of a token", full[:count-1], put("a/new"), team, false, ""},
			{"over a token's count", full[:count], put("a/new"), team, false, errcode.TooLarge},
			{"last of the cluster", full[:count*clusterQuotaFactor-1], put("c"), everything, false, ""},
			{"over the cluster's", full[:count*clusterQuotaFactor], put("c"), everything, false, errcode.TooLarge},
			{"token with many in a full cluster", busyOther, put("b/new"), other, false, errcode.TooLarge},
			{"token with few in a full cluster", full, put("b/new"), other, false, ""},
			{"administrator in a full cluster", full[:len(full)-1], put("c"), everything, true, ""},
			{"removal over every limit", full, removal, team, false, ""},
		}
		added := put("c")
		if system.Freezes.Contains(q.keys.Start) {
			rows = append(rows, row{"one freeze over every limit", full, added, everything, true, ""},
				row{"freeze of a token's own prefix", full, put("a/"), team, false, ""})
			added.Value = make([]byte, maxExemptFreezeSize)
		}
		rows = append(rows, row{"over an administrator's count", full, added, everything, true, errcode.TooLarge})
		if versions.Marks.Contains(q.keys.Start) {
			rows = append(rows, row{"mark of a known prefix", full, put("a/0000000"), team, false, ""})
		} else {
			large := fillRules("a/", q.perToken.size/recordSize, recordSize)
			rows = append(rows, row{"over a token's bytes", large, put("a/new"), team, false, errcode.TooLarge},
				row{"smaller record at the limit", large, put("a/0000000"), team, false, ""})
		}
		for _, test := range rows {
			err := test.rules.CheckQuotas(writeset.New([]kv.Op{test.op}), test.grant, test.isAdmin)
			if errcode.Of(err) != test.expected {
				t.Errorf("%s, %s: error = %v, expected code %q", q.subject, test.name, err, test.expected)
			}
		}
	}
}
