package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"text/template"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

//go:embed text.tmpl
var textSource string

var textTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"getCounter":    func(window Window, name driver.Counter) uint64 { return window.Counters[name] },
	"formatPercent": func(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) },
	"formatSpread": func(spread Spread, precision int) string {
		return fmt.Sprintf("%.*f (%.*f)", precision, spread.Median, precision, spread.Max)
	},
	"formatLargest":       formatLargest,
	"getAdmissionColumns": func() string { return record.AdmissionColumns },
}).Parse(textSource))

// formatLargest names the few replicas with the highest counts.
func formatLargest(counts map[string]int) string {
	const maxNameCount = 8
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b))
	})
	var parts []string
	for _, name := range names[:min(len(names), maxNameCount)] {
		parts = append(parts, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	if len(names) > maxNameCount {
		parts = append(parts, fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	return strings.Join(parts, ", ")
}

// WriteText writes the report for a terminal. Its last line is the verdict.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	return errors.Join(textTemplate.Execute(table, r), table.Flush())
}

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", " ")
	return encoder.Encode(r)
}

// Save writes report.txt, report.json and latency.svg into directory.
func (r *Report) Save(directory string) error {
	err := os.MkdirAll(directory, 0o755)
	for name, write := range map[string]func(io.Writer) error{
		"report.txt": r.WriteText, "report.json": r.WriteJSON, "latency.svg": r.WritePlot,
	} {
		var content bytes.Buffer
		err = errors.Join(err, write(&content), os.WriteFile(filepath.Join(directory, name), content.Bytes(), 0o644))
	}
	return err
}
