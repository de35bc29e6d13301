package replica

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

func TestCompressedValuesReadLikeOthers(t *testing.T) {
	r, node := startReplica(t)
	expected := strings.Repeat(`{"origin":"blue.example"},`, 40)
	node.CommitCompressed(blocktest.Put("rules/10.0.0.0/8", expected))
	view, address := requireView(t, r), netip.MustParseAddr("10.1.2.3")

	var output bytes.Buffer
	buffer := make([]byte, 0, len(expected))
	value, _, _ := view.Get("rules/10.0.0.0/8")
	for name, isExpected := range map[string]func() bool{
		"Len":      func() bool { return value.Len() == len(expected) },
		"AppendTo": func() bool { return string(value.AppendTo(buffer)) == expected },
		"WriteTo": func() bool {
			output.Reset()
			_, err := value.WriteTo(&output)
			return err == nil && bytes.Equal(output.Bytes(), []byte(expected))
		},
		"MatchCIDR and Equal": func() bool {
			network, _, _ := view.MatchCIDR("rules/", address)
			return network.Value.Equal(expected)
		},
	} {
		if count := testing.AllocsPerRun(1000, func() { isExpected() }); count != 0 || !isExpected() {
			t.Errorf("%s: %v allocations, result is expected: %v; expected 0 and true", name, count, isExpected())
		}
	}

	var items []Item
	for item, err := range view.Scan("rules/") {
		if err != nil {
			t.Fatal(err)
		}
		items = append(items, item)
	}
	if len(items) != 1 || items[0].Key.String() != "rules/10.0.0.0/8" || items[0].Value.String() != expected {
		t.Fatalf("items = %v, expected the one rule", items)
	}
	node.TruncateFiles()
	if _, err := items[0].Value.WriteTo(&output); err == nil {
		t.Error("WriteTo of a value in a lost file returned no error")
	}
}
