package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/kv/kvtest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// parseOps reads operations such as "a=1" (a put), "a~1" (a put with an
// expiry), "-a" (a delete), "-a*" (a prefix delete) and "@a" (a mark).
func parseOps(text string) (ops []kv.Op) {
	for field := range strings.FieldsSeq(text) {
		var op kv.Op
		if separator := strings.IndexAny(field, "=~"); separator >= 0 {
			op = kv.Op{Key: []byte(field[:separator]), Value: []byte(field[separator+1:])}
			if field[separator] == '~' {
				op.ExpiresAt = 1
			}
		} else if field[0] == '@' {
			op = versions.BuildMarkOp([]byte(field[1:]))
		} else if prefix, isPrefix := strings.CutSuffix(field[1:], "*"); isPrefix {
			op = kv.DeletePrefix(kv.User, []byte(prefix))
		} else {
			op = kv.Op{Kind: kv.Delete, Key: []byte(field[1:])}
		}
		ops = append(ops, op)
	}
	return ops
}

// formatState returns the user keys of state in the notation of parseOps.
func formatState(state kv.Reader) string {
	var fields []string
	for item := range state.Scan(kv.User, kv.Range{}) {
		separator := "="
		if item.ExpiresAt != 0 {
			separator = "~"
		}
		fields = append(fields, string(item.Key)+separator+string(item.Value))
	}
	return strings.Join(fields, " ")
}

// requireRefusal checks that the first refusal of ops by the rules of state contains
// expected, or that there is none if expected is empty.
func requireRefusal(t *testing.T, state kv.Reader, ops, expected string) {
	t.Helper()
	rules, err := Load(state)
	testutil.RequireNoError(t, err)
	writes := writeset.New(parseOps(ops))
	for _, rule := range rules.Match(writes) {
		if err = rule.Check(state, writes, kv.Instant{}, system.Grant{{}}); err != nil {
			break
		}
	}
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("error of %q = %v, expected %q", ops, err, expected)
	}
}

func buildRandomOps(random *rand.Rand) []kv.Op {
	var text strings.Builder
	for i := range random.IntN(8) {
		key, value := []string{"a", "ab", "b"}[random.IntN(3)], strconv.Itoa(i%3)
		choices := []string{key + "=" + value, key + "~" + value, "-" + key, "-" + key + "*"}
		text.WriteString(choices[random.IntN(len(choices))] + " ")
	}
	return parseOps(text.String())
}

// formatOps returns expiring puts in the notation of parseOps.
func formatOps(puts []kv.Op) (fields []string) {
	for _, put := range puts {
		fields = append(fields, string(put.Key)+"~"+string(put.Value))
	}
	return fields
}

func TestKeepPermanentJudgesEachPutAfterThePrecedingOps(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		state, ops := kvtest.Model{}.ApplyOps(2, buildRandomOps(random)), buildRandomOps(random)
		expected := state
		var expectedOps []kv.Op
		var expectedDropped kvtest.Model
		for _, op := range ops {
			if item, found := expected.GetItem(kv.User, op.Key); op.ExpiresAt == 0 || !found || item.ExpiresAt != 0 {
				expected, expectedOps = expected.ApplyOps(3, []kv.Op{op}), append(expectedOps, op)
				if op.Kind != kv.Put {
					expectedDropped = expectedDropped.ApplyOps(3, []kv.Op{op})
				}
			} else {
				expectedDropped = expectedDropped.ApplyOps(3, []kv.Op{op})
			}
		}
		actual, dropped := Rules{}.DropExpiringOverwrites(state, ops)
		if !slices.Equal(formatOps(dropped), strings.Fields(formatState(expectedDropped))) {
			t.Fatalf("seed %d: dropped puts = %v, expected %q", seed, dropped, formatState(expectedDropped))
		}
		if fmt.Sprint(actual) != fmt.Sprint(expectedOps) {
			t.Fatalf("seed %d: operations = %v, expected %v", seed, actual, expectedOps)
		}
	}
}

func TestOnlyAPublicationMakesARuleSetsPermanentKeyExpire(t *testing.T) {
	state := kvtest.Model{}.ApplyOps(2, parseOps("@r/ @r/n/ r/a=1 r/n/a=1 r/own~1 other=1"))
	for ops, expected := range map[string]string{
		"r/a~1":       `key "r/a" is permanent in the rule set "r/"`,
		"-r/* r/a~1":  `key "r/a" is permanent`,
		"r/n/a~1":     `key "r/n/a" is permanent`,
		"@r/ r/a~1":   `key "r/a" is permanent`,
		"r/a~1 r/a=2": "",
		"r/new~1":     "",
		"r/own~1":     "",
		"other~1":     "",
	} {
		requireRefusal(t, state, ops, expected)
	}
	f := &fixture{t: t, index: 1}
	f.publishPuts("r/a=1")
	if f.publishPuts("r/a~1"); formatState(f.state) != "r/a~1" {
		t.Errorf("keys = %q, expected that a publication makes r/a expire", formatState(f.state))
	}
}

func TestAnExpiryCountsAsADeletion(t *testing.T) {
	guard := system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(50), MaxChangePercent: new(25)})
	state := kvtest.Model{}.ApplyOps(2, slices.Concat(parseOps("r/a=1 r/b=1 r/c=1 r/d=1"), []kv.Op{guard}))
	for ops, expected := range map[string]string{
		"r/a~1 r/b~1":                "",
		"r/a~1 r/b~1 r/c~1":          "sets an expiry on 3 keys where 4 exist",
		"r/a~1 r/b~1 -r/c":           "sets an expiry on 3 keys",
		"-r/* r/a~1 r/b~1 r/c=1":     "sets an expiry on 3 keys",
		"@r/ r/a~1 r/b~1 r/c~1":      "sets an expiry on 3 keys",
		"r/a~2 r/b~2":                "changes the values of 2 keys",
		"r/new~1 r/next~1 r/third~1": "",
	} {
		requireRefusal(t, state, ops, expected)
	}
}

func TestShorteningALifetimeCountsAsADeletion(t *testing.T) {
	const unixTime, lifetime = 5000, 1000
	buildPut := func(key string, lifetime int64) kv.Op {
		return kv.Op{Key: []byte(key), ExpiresAt: unixTime + lifetime, IsPublished: key == "r/own"}
	}
	guard := system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(0)})
	state := kvtest.Model{}.ApplyOps(2, append(parseOps("@r/"), guard, buildPut("r/own", lifetime))).
		ApplyOps(3, []kv.Op{buildPut("r/temporary", lifetime)})
	rules, err := Load(state)
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		op        kv.Op
		isRefused bool
	}{
		{buildPut("r/own", lifetime/2-1), true},
		{buildPut("r/own", lifetime/2), false},
		{buildPut("r/own", 2*lifetime), false},
		{buildPut("r/temporary", 1), true},
	} {
		err := rules[0].Check(state, writeset.New([]kv.Op{test.op}), kv.Instant{Wall: unixTime}, nil)
		if (err != nil) != test.isRefused {
			t.Errorf("error of %s until %d = %v, expected refusal = %t", test.op.Key, test.op.ExpiresAt, err,
				test.isRefused)
		}
	}
}

func TestGuardMeasuresAShorterLifetimeAcrossAClockStep(t *testing.T) {
	for _, step := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		f := &fixture{t: t, index: 1, now: kv.Instant{Wall: int64(1000 * time.Hour), Elapsed: 1}}
		f.applyWithTTL(&txn.Publication{}, "", time.Hour)
		f.commitOps(system.Guards.Put("r/", system.Guard{MaxDeletePercent: new(0)}))
		f.now.Wall += int64(step)
		for ttl, isRefused := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
			f, op := *f, kv.Op{Key: []byte("r/ttl")}
			op.SetDeadline(f.now.ComputeDeadline(ttl))
			if _, err := f.publishOps(&txn.Publication{}, []kv.Op{op}); (err != nil) != isRefused {
				t.Errorf("error for a ttl of %v after a step of %v = %v, expected refusal = %t",
					ttl, step, err, isRefused)
			}
		}
	}
}

func TestProtectedNetworksAreLimited(t *testing.T) {
	for _, count := range []int{maxProtectedCount, maxProtectedCount + 1} {
		_, err := CompileKeyRules(&system.Guard{Protect: slices.Repeat([]string{"192.0.2.1"}, count)})
		if (err != nil) != (count > maxProtectedCount) {
			t.Errorf("error for %d networks = %v", count, err)
		}
	}
}
