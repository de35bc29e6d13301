package command

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

type datasetCommand struct{ datasetFlags }

func (*datasetCommand) Help() string {
	return "Example:\n\n  epilog-bench dataset > data.jsonl && epilog import --non-atomic data.jsonl"
}

func (c *datasetCommand) Run(ctx context.Context) error {
	data := c.getDataset()
	if err := data.Validate(); err != nil {
		return err
	}
	output := bufio.NewWriterSize(os.Stdout, 1<<20)
	var line []byte
	var size int
	for key, value := range data.GenerateItems() {
		size += len(key) + len(value)
		line = append(apitypes.AppendItem(line[:0], key, value, 0, time.Time{}), '\n')
		if _, err := output.Write(line); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	fmt.Fprintf(os.Stderr, "%d keys, %d bytes of keys and values, compression ratio %.2f\n", data.KeyCount, size,
		data.MeasureCompressionRatio())
	return output.Flush()
}
