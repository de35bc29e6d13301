package render

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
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

// Each transaction writes its number as the value, so an answer names the transaction that it is from.
func TestSelectionServesWholeTransactionsAndOnlyStoredAnswers(t *testing.T) {
	keys := []string{"/", "/a", "/a/b", "/a/b/c", "/a/b c", "/a/x y", "/d", "/d/e", "/d/e f", "x", "y"}
	var withheldCount int
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		renderer := &Renderer{Format: FormatHAProxyMap, File: File{Path: filepath.Join(t.TempDir(), "map")}}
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
			for _, subject := range keys {
				storedAnswers[Item{subject, matchLongestPrefix(stored, subject)}] = true
			}
			if step > 0 && random.IntN(3) == 0 {
				continue // The next selection gets several transactions.
			}
			// An unrelated block, which must pass at once.
			applyOps(t, m, "operator", client.Op{Kind: client.OpPut, Key: "block", Value: []byte("b" + value)})
			stored["block"] = "b" + value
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
			if served["block"] != stored["block"] || !hasFault && !maps.Equal(served, stored) {
				t.Fatalf("%s; expected the block, and without a fault every key", describe())
			} else if hasFault != (state.withheld != nil) {
				t.Fatalf("%s: withheld = %+v", describe(), state.withheld)
			}
			if hasFault {
				withheldCount++
			}
			for _, subject := range keys {
				answer := matchLongestPrefix(served, subject)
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
