package schema

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestEstimateCoversACompiledSchema(t *testing.T) {
	for _, member := range []string{
		`"properties":{"a":{"pattern":"^[a-z0-9]{1,1000}-%d$"}}`, `"patternProperties":{"^(ab|c){500}%d$":true}`,
		`"items":{"pattern":"\\pL\\pN\\p{Greek}%d"}`,
	} {
		subschemas := make([]string, 100)
		for number := range subschemas {
			subschemas[number] = "{" + fmt.Sprintf(member, number) + "}"
		}
		checked := New(`{"anyOf":[` + strings.Join(subschemas, ",") + `]}`)
		estimate, initialSize := int64(checked.EstimateValidatorMemory()), measureHeap()
		compiled, err := compileValidator(checked.text, maxElementCount)
		if size := measureHeap() - initialSize; err != nil || size > estimate || size < estimate/8 {
			t.Errorf("%s: %d bytes (error %v), expected at most the estimate of %d", member, size, err, estimate)
		}
		runtime.KeepAlive(compiled)
	}
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestCompiledSchemasStayWithinTheMemoryLimit(t *testing.T) {
	const memoryLimit, schemaCount, patternCount = 128 << 20, 50, 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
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
	for _, checked := range schemas { // Their cleanups would shrink the heap while another test measures it.
		idleValidators.clearPool(checked.pool)
	}
}

func TestEstimateOfAPatternWithNonASCIIRangesIsSmall(t *testing.T) {
	for _, flags := range []string{"", "(?i)"} {
		pattern := flags + `^(?:[a-z0-9äöü](?:[a-z0-9äöü-]*[a-z0-9äöü])?[.])+[a-z]+$`
		if size := New(`{"pattern":"` + pattern + `"}`).EstimateValidatorMemory(); size > 100<<10 {
			t.Errorf("%s: estimate = %d bytes, expected at most 100 KiB", pattern, size)
		}
	}
}
