package input

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The input spans many batches, sorted runs and partitions.
func TestLargeInputLoadsAsIfReadLineByLine(t *testing.T) {
	const keyCount = 70_000
	var lines []string
	for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount) {
		lines = append(lines, fmt.Sprintf(`{"key":"%06d","value":"%[1]d"}`, number))
	}
	lines = append(lines, lines[:100]...)
	for _, index := range []int{20_000, 20_001, 60_000} {
		lines[index] = strings.Replace(lines[index], "}", `,"TTL":null}`, 1)
	}
	loadLines := func() ([]Entry, error) {
		source, _ := OpenSource(StandardInput, strings.NewReader(strings.Join(lines, "\n")), Options{})
		return source.Load()
	}
	entries, err := loadLines()
	expected := make([]Entry, keyCount)
	for number := range expected {
		expected[number] = Entry{Key: fmt.Sprintf("%06d", number), Value: fmt.Sprint(number)}
	}
	if err != nil || !slices.Equal(entries, expected) {
		t.Errorf("loaded %d entries with error %v", len(entries), err)
	}
	lines[30_000], lines[31_500], lines[32_000] = `{"key":"a"`, "[]", "\xff"
	if _, err := loadLines(); err == nil || !strings.Contains(err.Error(), "line 30001") {
		t.Errorf("error = %v, expected the first invalid line", err)
	}
}
