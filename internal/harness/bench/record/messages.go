package record

import (
	"fmt"
	"slices"
)

const (
	maxExampleCount  = 12
	maxExampleLength = 300
)

// Messages counts events and keeps the first distinct ones.
type Messages struct {
	Count    uint64   `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// Addf counts one event.
func (m *Messages) Addf(format string, arguments ...any) {
	m.Count++
	m.addExample(fmt.Sprintf(format, arguments...))
}

// Merge adds the events of other and names their source.
func (m *Messages) Merge(source string, other Messages) {
	m.Count += other.Count
	for _, example := range other.Examples {
		m.addExample(source + ": " + example)
	}
}

func (m *Messages) addExample(text string) {
	text = text[:min(len(text), maxExampleLength)]
	if len(m.Examples) < maxExampleCount && !slices.Contains(m.Examples, text) {
		m.Examples = append(m.Examples, text)
	}
}
