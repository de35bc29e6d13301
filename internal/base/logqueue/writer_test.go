package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestBlockedOutputDelaysOneWriteAndCountsTheDroppedLines(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const lineCount = 3 * maxQueuedSize / 1000
		reader, output := io.Pipe()
		writer := NewWriter(output, func(count int) { fmt.Fprintln(output, "dropped", count) })
		formatLine := func(index int) string { return fmt.Sprintf("%0999d", index) }
		start := time.Now()
		for index := range lineCount {
			fmt.Fprintln(writer, formatLine(index))
		}
		if delay := time.Since(start); delay != maxWriteWait {
			t.Errorf("the writes took %v, expected %v", delay, maxWriteWait)
		}
		lines, keptCount := bufio.NewScanner(reader), 0
		for lines.Scan() && lines.Text() == formatLine(keptCount) {
			keptCount++
		}
		expected := fmt.Sprint("dropped ", lineCount-keptCount)
		if lines.Text() != expected || keptCount < lineCount/3 {
			t.Errorf("line %d is %.20q, expected %q after a full queue", keptCount, lines.Text(), expected)
		}
		writer.Flush(time.Second)
		fmt.Fprintln(writer, "resumed")
		if lines.Scan(); lines.Text() != "resumed" {
			t.Errorf("the next line is %.20q, expected the output to resume", lines.Text())
		}
	})
}

func TestLineIsWrittenBeforeWriteReturns(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var output strings.Builder
		fmt.Fprint(NewWriter(&output, nil), "line")
		if output.String() != "line" {
			t.Errorf("output = %q, expected the line", output.String())
		}
	})
}
