package textfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func FuzzScanLines(f *testing.F) {
	for _, seed := range []string{"", "a", "a\r\nb\rc\n\nd", "\r", "a\r\r\n", "\xff\n", "a\n\ufeff\ufeffb"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var actual []string
		err := ScanLines(iotest.OneByteReader(strings.NewReader(text)), func(_ int, line []byte) error {
			actual = append(actual, string(line))
			return nil
		})
		var expected []string
		for line := range strings.Lines(text) {
			line = strings.TrimRight(line, "\r\n")
			if !IsText([]byte(line)) || strings.Contains(line, "\r") {
				if !errors.Is(err, ErrEncoding) && !errors.Is(err, ErrLineEnding) {
					t.Fatalf("error = %v, expected ErrEncoding or ErrLineEnding", err)
				}
				return
			}
			expected = append(expected, strings.TrimLeft(line, "\ufeff"))
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("lines = %q, error = %v, expected %q", actual, err, expected)
		}
	})
}

func TestTableReadsSpreadsheetOutput(t *testing.T) {
	tests := []struct{ name, text, expected string }{
		{"plain", "name,unit price\na,1\n", "2:a=1"},
		{"UTF-8 mark and CRLF", "\ufeffname,unit_price\r\na,1\r\n", "2:a=1"},
		{"UTF-16", "\xff\xfen\x00a\x00m\x00e\x00\n\x00\xe9\x00", "2:é="},
		{"CR", "name,unit_price\ra,1\rb,2", "line 1: line contains a carriage return"},
		{"semicolons", "sep=;\nName;Unit-Price\na;1,5\n", "3:a=1,5"},
		{"tabs and other columns", "id\tunit_price\tname\n\t1\ta\n", "2:a=1"},
		{"title, comment and empty rows", "Prices,\n\nname,unit_price,\n# note\n,,\na,1,\n", "6:a=1"},
		{"repeated header", "name,unit_price\na,1\nname,unit_price\nb,2\n", "2:a=1 4:b=2"},
		{"quoted newline", "name,unit_price\na,\"1\n2\"\nb,3", "2:a=1\n2 4:b=3"},
		{"extra field", "name,unit_price\na,1,5\n", "line 2: row has 3 fields, expected 2"},
		{"missing field", "name,unit_price\na\n", "line 2: row has 1 fields, expected 2"},
		{"unclosed quote", "x\nname,unit_price\na,\"1\nb,2\n", "line 3: extraneous or missing"},
		{"duplicate column", "name,Name\n", `line 1: column "name" appears twice`},
		{"Latin-1", "\ufeffname\na\ncaf\xe9\n", "line 3: text is not valid UTF-8"},
		{"quotes in an unquoted field", "name\tunit_price\na\t{\"b\": \"c\"}\n", `2:a={"b": "c"}`},
		{"text after a closing quote", "name,unit_price\na,\"1\" x\nb,\"2\"\n", "line 2: extraneous or missing"},
		{"header in a comment", "# Prices\n# name,unit_price\na,1\n", "3:a=1"},
		{"comment that names a column", "# id, name\nname,unit_price\na,1\n", "3:a=1"},
		{"no header", "a,1\n", "no header row"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			var rows []string
			table, err := OpenTable(Decode(strings.NewReader(test.text)), "name")
			if err == nil {
				err = table.ScanRows(func(row Row) error {
					rows = append(rows,
						fmt.Sprintf("%d:%s=%s", row.Line, row.Field(table.FindColumn("name")),
							row.Field(table.FindColumn("unit_price"))))
					return nil
				})
			}
			actual := strings.Join(rows, " ")
			if err == nil && actual != test.expected || err != nil && !strings.HasPrefix(err.Error(), test.expected) {
				t.Errorf("rows = %q, error = %v, expected %q", actual, err, test.expected)
			}
		})
	}
}

// FuzzRecordReader checks that valid CSV gives the fields and lines of csv.Reader.
func FuzzRecordReader(f *testing.F) {
	for _, seed := range []string{"a,b\n", "# \"\n\n \"a\"\"\r\nb\",\r\n\"\"", "a,\"b", "a\"b, \n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		strict, reader := csv.NewReader(strings.NewReader(text)), newRecordReader(strings.NewReader(text), ',', 0)
		strict.Comment, strict.FieldsPerRecord, strict.TrimLeadingSpace = '#', -1, true
		for IsText([]byte(text)) {
			row, err := reader.readRow(func(int, []byte) error { return nil })
			expected, strictErr := strict.Read()
			if strictErr != nil {
				if errors.Is(strictErr, io.EOF) != errors.Is(err, io.EOF) {
					t.Fatalf("error = %v, expected %v", err, strictErr)
				}
				return
			}
			for i := 0; i < len(row.fields) && !row.HasConvertedLineEnds; i++ {
				row.fields[i] = strings.ReplaceAll(row.fields[i], "\r\n", "\n")
			}
			if line, _ := strict.FieldPos(0); err != nil || row.Line != line || !slices.Equal(row.fields, expected) {
				t.Fatalf("row = %+v, error = %v, expected %q on line %d", row, err, expected, line)
			}
		}
	})
}
