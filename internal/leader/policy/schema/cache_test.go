package schema

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestCompiledSchemasStayWithinTheMemoryLimit(t *testing.T) {
	const memoryLimit, schemaCount, patternCount = 128 << 20, 50, 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var patterns []string
	for number := range patternCount {
		patterns = append(patterns, fmt.Sprintf(`{"pattern":"^[a-z0-9]{1,1000}-%d$"}`, number))
	}
	initialSize, schemas := measureHeap(), make([]*Schema, schemaCount)
	for i := range schemas {
		schemas[i] = New(`{"anyOf":[` + strings.Join(patterns, ",") + `]}`)
		if err := schemas[i].CheckValue([]byte(`"a-1"`), kv.NewBudget(1<<30)); err != nil {
			t.Fatal(err)
		}
	}
	if size := measureHeap() - initialSize; size > memoryLimit/4 {
		t.Errorf("%d schemas hold %d bytes, expected at most %d", schemaCount, size, memoryLimit/4)
	}
	for value, isValid := range map[string]bool{`"a-1"`: true, `"A"`: false} {
		if err := schemas[0].CheckValue([]byte(value), kv.NewBudget(1<<30)); (err == nil) != isValid {
			t.Errorf("evicted schema: error for %s = %v, expected valid = %t", value, err, isValid)
		}
	}
	runtime.KeepAlive(schemas)
}
