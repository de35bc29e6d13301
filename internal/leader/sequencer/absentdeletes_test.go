package sequencer

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// parseOps takes "+key" for a put, "-key" for a deletion, and "*prefix" for that of a prefix, under app/.
func parseOps(text string) (ops []kv.Op) {
	for field := range strings.FieldsSeq(text) {
		key := []byte("app/" + field[1:])
		ops = append(ops, map[byte]kv.Op{
			'+': {Key: key}, '-': {Kind: kv.Delete, Key: key}, '*': kv.DeletePrefix(kv.User, key),
		}[field[0]])
	}
	return ops
}

func (h *harness) formatLoggedOps(index uint64) string {
	var fields []string
	symbols := map[kv.OpKind]string{kv.Put: "+", kv.Delete: "-", kv.DeleteRange: "*"}
	for _, op := range h.findTransaction(index).Ops {
		if name, found := strings.CutPrefix(string(op.Key), "app/"); found && op.Space == kv.User {
			fields = append(fields, symbols[op.Kind]+name)
		}
	}
	return strings.Join(fields, " ")
}

func TestLogHasNoDeletionOfAnAbsentKey(t *testing.T) {
	for submitted, expected := range map[string]string{
		"+new -absent": "+new", "-absent -stored": "-stored", "-stored -stored +stored": "-stored +stored",
		"-new +new -new -new": "+new -new", "*sto -stored": "*sto", "*other -stored": "*other -stored",
	} {
		for _, padding := range [][]kv.Op{nil, buildPuts("padding/", 20, 10_000)} {
			h := newHarness(t)
			h.writeOps(parseOps("+stored")...)
			index := h.writeOps(append(parseOps(submitted), padding...)...).Index
			if actual := h.formatLoggedOps(index); actual != expected {
				t.Errorf("%q and %d puts are logged as %q, expected %q", submitted, len(padding), actual, expected)
			}
		}
	}
}

func TestDroppedDeletionsMatchAModel(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 1)), []string{"a", "ab", "b", "bc"}
	h := newHarness(t)
	h.writeOps(parseOps("+ab +b")...)
	for range 2000 {
		isPresent := map[string]bool{"ab": true, "b": true}
		var submitted, expected []string
		for range 2 + random.IntN(8) {
			symbol, key := "+--*"[random.IntN(4)], keys[random.IntN(len(keys))]
			if submitted = append(submitted, string(symbol)+key); symbol != '-' || isPresent[key] {
				expected = append(expected, string(symbol)+key)
			}
			if isPresent[key] = symbol == '+'; symbol == '*' {
				maps.DeleteFunc(isPresent, func(other string, _ bool) bool { return strings.HasPrefix(other, key) })
			}
		}
		kept := dropAbsentDeletes(h.state, nil, parseOps(strings.Join(submitted, " ")))
		if !slices.EqualFunc(kept, parseOps(strings.Join(expected, " ")), func(a, b kv.Op) bool {
			return a.Kind == b.Kind && bytes.Equal(a.Key, b.Key)
		}) {
			t.Fatalf("%q keeps %v, expected %q", submitted, kept, expected)
		}
	}
}

func TestLargeTransactionDeletesAKeyThatIsPutDuringItsEvaluation(t *testing.T) {
	h := newHarness(t)
	h.evaluationDuration = time.Second
	large := h.submitRequest(txn.Request{Ops: append(parseOps("-late"), buildPuts("padding/", 20, 10_000)...)})
	h.requirePromptWrite(parseOps("+late")...)
	if actual := h.formatLoggedOps(h.awaitReply(large).Result.Index); actual != "-late" {
		t.Errorf("logged operations = %q, expected the deletion", actual)
	}
	h.requireSite("", "")
}

func TestPutOfADeletedKeyDoesNotRepeatALargeStaging(t *testing.T) {
	h := newHarness(t)
	const putCount, valueSize = 200, 10_000
	ops := append(parseOps("-late *large/"), buildPuts("app/large/", putCount, valueSize)...)
	large := h.submitRequest(txn.Request{Ops: ops})
	h.runFor(100 * time.Millisecond)
	h.requirePromptWrite(parseOps("+late")...)
	testutil.RequireNoError(t, h.awaitReply(large).Err)
	if size, _ := h.measureLog(); size > putCount*valueSize*11/10 || len(h.listItems("app/late")) > 0 {
		t.Errorf("the log has %d bytes, expected one staging, and the deletion", size)
	}
}
