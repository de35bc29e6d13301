package render

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/sequencer"
)

// matchLongestPrefix returns the value that HAProxy's map_beg gives subject.
func matchLongestPrefix(values map[string]string, subject string) string {
	for length := len(subject); length > 0; length-- {
		if value, found := values[subject[:length]]; found {
			return value
		}
	}
	return ""
}

// matchFirstSubstring returns the value that HAProxy's map_sub gives subject.
func matchFirstSubstring(values map[string]string, subject string) string {
	for _, key := range slices.SortedFunc(maps.Keys(values), compareFileOrder) {
		if strings.Contains(subject, key) {
			return values[key]
		}
	}
	return ""
}

func TestSelectionServesWholeTransactionsAndOnlyStoredAnswers(t *testing.T) {
	keys := []string{"/", "/a", "/a/b", "/a/b/c", "/a/b c", "/a/x y", "/d", "/d/e", "/d/e f", "x", "y"}
	t.Run("prefix", func(t *testing.T) { checkRandomSelections(t, MatchNested, matchLongestPrefix, keys, keys) })
	subjects := slices.Concat(keys,
		[]string{"/a/b c/d/e", "/a/b/c/d/e f", "/a/b cx", "y/d/e f", "/a/x y/d", "/a/b/d/e"})
	t.Run("substring", func(t *testing.T) {
		checkRandomSelections(t, MatchOverlapping, matchFirstSubstring, keys, subjects)
	})
}

// Each transaction writes its number as the value, so an answer names the transaction that it is from.
func checkRandomSelections(
	t *testing.T, matching KeyMatching, lookUp func(values map[string]string, subject string) string,
	keys, subjects []string,
) {
	path := filepath.Join(t.TempDir(), "map")
	var withheldCount int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		renderer := &Renderer{Format: FormatHAProxyMap, Matching: matching, File: File{Path: path}}
		live, m := &LiveMap{renderer: renderer}, &mirror{}
		stored, storedAnswers, writtenKeys := map[string]string{}, map[Item]bool{}, map[string][]string{}
		for step := range 60 {
			value := fmt.Sprint(step)
			if step > 0 {
				var ops []client.Op
				for _, index := range random.Perm(len(keys))[:1+random.IntN(3)] {
					key := keys[index]
					if random.IntN(2+strings.Count(key, " ")) == 0 {
						ops = append(ops, client.Op{Kind: client.OpPut, Key: key, Value: []byte(value)})
						stored[key], writtenKeys[value] = value, append(writtenKeys[value], key)
					} else {
						ops = append(ops, client.Op{Kind: client.OpDelete, Key: key})
						delete(stored, key)
					}
				}
				applyOps(t, m, "operator", ops...)
			}
			for _, subject := range subjects {
				storedAnswers[Item{subject, lookUp(stored, subject)}] = true
			}
			if step > 0 && random.IntN(3) == 0 {
				continue // The next selection gets several transactions.
			}
			// An unrelated block, which must pass at once.
			applyOps(t, m, "operator", client.Op{Kind: client.OpPut, Key: "a-long-block", Value: []byte("b" + value)})
			stored["a-long-block"] = "b" + value
			served := map[string]string{}
			state, _, err := renderer.selectState(t.Context(), m, func(state *mirror, _ *deltaQueue) error {
				entries, err := live.listEntries(state)
				for _, entry := range entries {
					served[entry.Key] = entry.Value
				}
				return err
			})
			testutil.RequireNoError(t, err)
			describe := func() string {
				return fmt.Sprintf("seed %d, step %d: served %q, stored %q", seed, step, served, stored)
			}
			hasFault := stored["/a/b c"]+stored["/a/x y"]+stored["/d/e f"] != ""
			if served["a-long-block"] != stored["a-long-block"] || !hasFault && !maps.Equal(served, stored) {
				t.Fatalf("%s; expected the block, and without a fault every key", describe())
			} else if hasFault != (state.withheld != nil) {
				t.Fatalf("%s: withheld = %+v", describe(), state.withheld)
			}
			if hasFault {
				withheldCount++
			}
			for _, subject := range subjects {
				answer := lookUp(served, subject)
				if !storedAnswers[Item{subject, answer}] {
					t.Fatalf("%s: %q gets %q, which the store has never answered", describe(), subject, answer)
				}
				for _, key := range writtenKeys[answer] {
					if stored[key] == answer && served[key] != answer {
						t.Fatalf("%s: transaction %s is served without its key %q", describe(), answer, key)
					}
				}
			}
		}
	}
	if withheldCount < 1000 {
		t.Errorf("%d selections withheld a transaction, expected at least 1000", withheldCount)
	}
}

func TestKeyWithManyFaultyValuesTakesFewRenderings(t *testing.T) {
	renderer := &Renderer{Format: FormatHAProxyMap, File: File{Path: filepath.Join(t.TempDir(), "map")}}
	live, m := &LiveMap{renderer: renderer}, &mirror{}
	takeDeltas(t, m, false)
	for i := range 100 {
		applyOps(t, m, "operator", client.Op{Kind: client.OpPut, Key: "a b", Value: fmt.Append(nil, i)})
	}
	var renderingCount int
	_, _, err := renderer.selectState(t.Context(), m, func(state *mirror, _ *deltaQueue) error {
		renderingCount++
		_, err := live.listEntries(state)
		return err
	})
	if err != nil || renderingCount > maxExactAttemptCount+1 {
		t.Errorf("error = %v after %d renderings, expected none after %d", err, renderingCount, maxExactAttemptCount+1)
	}
}

// startWithholding returns a selection of served that withholds a transaction of keys, the first of which is a fault.
func startWithholding(matching KeyMatching, served map[string]string, keys ...string) *selection {
	s := &selection{matching: matching, faults: map[Item]fault{{keys[0], "bad"}: {item: Item{keys[0], "bad"}}}}
	for key, value := range served {
		s.values.Set(key, value)
	}
	s.applyTransaction(buildPuts("bad", keys...))
	return s
}

func buildPuts(value string, keys ...string) (txn transaction) {
	for _, key := range keys {
		txn.changes = append(txn.changes, storedChange{key, storedValue{value, true}})
	}
	return txn
}

func TestNetworksOfATemplateAreComparedByRange(t *testing.T) {
	for _, test := range []struct {
		withheldKey, key string
		isServed         bool
	}{{"127.0.1.15", "127.0.1.1", true}, {"127.0.1.0/24", "127.0.0.0/8", false}, {"127.0.0.0/8", "127.0.1.1", true}} {
		s := startWithholding(MatchNested, nil, test.withheldKey)
		if s.applyTransaction(buildPuts("1", test.key)); s.hasKey(test.key) != test.isServed {
			t.Errorf("%s beside %s: isServed = %t", test.key, test.withheldKey, !test.isServed)
		}
	}
}

func TestWithheldExpiryKeepsTheNarrowerKeys(t *testing.T) {
	s := startWithholding(MatchNetwork, map[string]string{"127.0.0.0/16": "0", "127.0.0.0/8": "1", "192.0.2.1": "0"},
		"127.9.0.0/16")
	s.applyTransaction(transaction{sequencer.ExpiryAuthor,
		[]storedChange{{key: "127.0.0.0/16"}, {key: "127.0.0.0/8"}, {key: "192.0.2.1"}}})
	if expected := []string{"127.0.0.0/16", "127.0.0.0/8"}; !slices.Equal(s.values.Keys(), expected) {
		t.Errorf("keys = %q, expected %q", s.values.Keys(), expected)
	}
}

// With a comparison of each pair of keys, the expiry would take 2.5 billion of them.
func TestUnrelatedChangesPassALargeWithheldFeed(t *testing.T) {
	var feed, blocks []string
	expiry := transaction{author: sequencer.ExpiryAuthor}
	for i := range 50_000 {
		feed = append(feed, fmt.Sprint("feed-", i, ".test"))
		blocks = append(blocks, fmt.Sprint("attack-", i, ".example"))
		expiry.changes = append(expiry.changes, storedChange{key: blocks[i]})
	}
	s := startWithholding(MatchNested, nil, feed...)
	if s.applyTransaction(buildPuts("urgent", blocks...)); s.values.Len() != len(blocks) {
		t.Fatalf("%d blocks are served, expected %d", s.values.Len(), len(blocks))
	}
	if s.applyTransaction(expiry); s.values.Len() != 0 {
		t.Errorf("%d blocks are served after their expiry", s.values.Len())
	}
}

// With a search of each group for each key, the import would take 150 million of them.
func TestUnrelatedChangesPassThousandsOfWithheldGroups(t *testing.T) {
	for _, matching := range []KeyMatching{MatchNested, MatchOverlapping} {
		s := &selection{matching: matching}
		for i := range 3000 {
			s.withholdEntry(Item{fmt.Sprint("Bad Bot with a long name/", i), "deny"})
		}
		var blocks []string
		for i := range 50_000 {
			blocks = append(blocks, fmt.Sprint("crawler-", i, ".test"))
		}
		if s.applyTransaction(buildPuts("deny", blocks...)); s.values.Len() != len(blocks) {
			t.Errorf("%d blocks are served, expected %d", s.values.Len(), len(blocks))
		}
		if count := len(s.withheld.indexes); count > 12 {
			t.Errorf("each key was searched in %d indexes, expected at most 12", count)
		}
	}
}

func TestKeyIndexFindsExactlyTheKeysThatCoversKeyRelates(t *testing.T) {
	keys := []string{
		"", "a", "ab", "b\na", "bab", "10.0", "10.0.0.0/8", "10.0.0.0/16", "10.0.0.1", "10.0.0.1/32", "10.0.0.15",
		"10.1.0.0/16", "11.0.0.0/8", "0.0.0.0/0", "::/0", "2001:db8::/32", "2001:db8::1", "10.0.0.1:80",
	}
	for seed := range uint64(300) {
		random, matching := rand.New(rand.NewPCG(seed, 2)), KeyMatching(seed%4)
		s := &selection{matching: matching}
		var indexed []string
		for range 1 + random.IntN(12) {
			indexed = append(indexed, keys[random.IntN(len(keys))])
			s.withholdEntry(Item{indexed[len(indexed)-1], "1"})
		}
		for _, key := range keys {
			wider, narrower := map[string]bool{}, map[string]bool{}
			for _, index := range s.withheld.indexes {
				index.hasWiderKey(key, func(found string) bool { wider[found] = true; return false })
				index.hasNarrowerKey(key, func(found string) bool { narrower[found] = true; return false })
			}
			for _, other := range indexed {
				isWider, isNarrower := matching.coversKey(other, key), matching.coversKey(key, other)
				isMisordered := isWider && computeSpecificity(other) > computeSpecificity(key)
				if wider[other] != isWider || narrower[other] != isNarrower || isMisordered {
					t.Fatalf("seed %d: %q has the wider keys %v and the narrower keys %v, which is wrong for %q",
						seed, key, wider, narrower, other)
				}
			}
		}
	}
}
