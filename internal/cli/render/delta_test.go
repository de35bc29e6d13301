package render

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/render/runtimeapi"
	"github.com/hulvane/epilog/internal/leader/sequencer"
)

func applyOps(t *testing.T, m *mirror, author string, ops ...client.Op) {
	event := client.Event{Ops: ops}
	event.Index, event.Author = m.index+1, author
	testutil.RequireNoError(t, m.applyEvent(&event))
}

// takeDeltas returns the state of m without withholding any transaction, and the commands that lead to it.
func takeDeltas(t *testing.T, m *mirror, isNetworkMap bool) (state *mirror, queue *deltaQueue) {
	renderer := &Renderer{LiveMap: &LiveMap{IsNetworkMap: isNetworkMap}}
	state, _, err := renderer.selectState(t.Context(), m, func(_ *mirror, served *deltaQueue) error {
		queue = served
		return nil
	})
	testutil.RequireNoError(t, err)
	return state, queue
}

func TestDeltasLeadToTheLinesOfTheFile(t *testing.T) {
	tests := []struct {
		name string
		live *LiveMap
		keys []string
	}{
		{"text", &LiveMap{renderer: &Renderer{Format: FormatHAProxyMap}}, []string{"a", "ab", "b;", "#c", "d e", ""}},
		{"networks", &LiveMap{renderer: &Renderer{Format: FormatHAProxyIPMap}, IsNetworkMap: true}, []string{
			"10.0.0.1", "10.0.0.1/32", "10.0.0.0/8", "0.0.0.0/0", "2001:db8::1", "2001:db8::1/128", "2001:db8::/32",
			"::/0", "::/8", "8000::/1", "100::/8", "::fffe:0:0/96", "::1", "10.1.2.3/24", "host.test",
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			m := &mirror{prefix: "p/"}
			test.live.renderer.LiveMap, test.live.renderer.File.Path = test.live, filepath.Join(t.TempDir(), "map")
			takeDeltas(t, m, test.live.IsNetworkMap)
			lines, deltaCount := map[string]string{}, 0
			for step := range 5000 {
				var ops []client.Op
				for _, index := range random.Perm(len(test.keys))[:1+random.IntN(4)/3] {
					op := client.Op{Kind: client.OpDelete, Key: "p/" + test.keys[index]}
					if choice := random.IntN(10); choice < 6 {
						op.Kind, op.Value = client.OpPut, []byte([]string{"", "\n", fmt.Sprint(step)}[min(choice, 2)])
					}
					ops = append(ops, op)
				}
				applyOps(t, m, sequencer.ExpiryAuthor, ops...)
				var queue *deltaQueue
				var entries []runtimeapi.Entry
				serve := func(state *mirror, served *deltaQueue) (err error) {
					queue = served
					entries, err = test.live.listEntries(state)
					return err
				}
				_, _, err := test.live.renderer.selectState(t.Context(), m, serve)
				testutil.RequireNoError(t, err)
				expected := map[string]string{}
				for _, entry := range entries {
					expected[entry.Key] = entry.Value
				}
				for _, change := range queue.deltas {
					// HAProxy refuses to change a line that it lacks, which causes a replacement.
					_, found := lines[change.entry.Key]
					if found && !change.existed {
						t.Fatalf("%+v add a second line for %s", ops, change.entry.Key)
					}
					queue.needsReplacement = queue.needsReplacement || !found && change.existed
					if lines[change.entry.Key] = change.entry.Value; !change.exists {
						delete(lines, change.entry.Key)
					}
				}
				if !queue.needsReplacement && !maps.Equal(lines, expected) {
					t.Fatalf("after %+v: lines = %q, expected %q", ops, lines, expected)
				}
				lines, deltaCount = expected, deltaCount+len(queue.deltas)
			}
			if deltaCount < 500 {
				t.Errorf("%d changes were deltas, expected at least 500", deltaCount)
			}
		})
	}
}

func TestOnlyExpiryIsDividedAndStartsWithTheWidestNetwork(t *testing.T) {
	for author, expected := range map[string][]string{
		sequencer.ExpiryAuthor: {"::ffff:10.0.0.0/104", "::ffff:10.0.0.0/112", "::ffff:10.0.0.0/128"}, "operator": nil,
	} {
		m := &mirror{}
		for _, key := range []string{"10.0.0.0", "10.0.0.0/16", "10.0.0.0/8"} {
			applyOps(t, m, "operator", client.Op{Kind: client.OpPut, Key: key})
		}
		takeDeltas(t, m, true)
		applyOps(t, m, author, client.Op{Kind: client.OpDeletePrefix, Key: "10."})
		_, queue := takeDeltas(t, m, true)
		var actual []string
		for _, change := range queue.deltas {
			actual = append(actual, change.entry.Key)
		}
		if !slices.Equal(actual, expected) || queue.needsReplacement != (expected == nil) {
			t.Errorf("%s: deltas = %q and needsReplacement = %t, expected %q",
				author, actual, queue.needsReplacement, expected)
		}
	}
}

// map_sub returns the first line of the file that matches, so a subject with both "aa" and "bb" gets the value of
// "aa". If that key left first, the subject would get the value of "bb", as in neither state.
func TestExpiryOfTextKeysFollowsTheReverseOrderOfTheFile(t *testing.T) {
	m := &mirror{prefix: "p/"}
	for _, key := range []string{"p/aa", "p/aaa", "p/bb", "p/c"} {
		applyOps(t, m, "operator", client.Op{Kind: client.OpPut, Key: key})
	}
	state, _ := takeDeltas(t, m, false)
	expected, err := (&LiveMap{renderer: &Renderer{Format: FormatHAProxyMap}}).listEntries(state)
	testutil.RequireNoError(t, err)
	applyOps(t, m, sequencer.ExpiryAuthor, client.Op{Kind: client.OpDeletePrefix, Key: "p/"})
	_, queue := takeDeltas(t, m, false)
	var actual []runtimeapi.Entry
	for _, change := range slices.Backward(queue.deltas) {
		actual = append(actual, change.entry)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("deletions from last to first = %q, expected %q", actual, expected)
	}
}
