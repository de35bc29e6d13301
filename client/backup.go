package client

import (
	"context"
	"io"
	"net/http"

	"github.com/hulvane/epilog/internal/model/backup"
)

// BackupSummary describes a verified backup.
type BackupSummary = backup.Summary

// Backup downloads and verifies one node's whole state at one index. It needs an
// administrator's token. A download that fails starts again, on any endpoint, so
// each call of openOutput must discard what the previous writer received.
func (c *Client) Backup(
	ctx context.Context, openOutput func() (io.Writer, error), options ...Option,
) (summary BackupSummary, err error) {
	var output failureRecorder
	request := newCall(kindRead, http.MethodGet, "/v1/backup", nil, options...)
	request.isStream, request.receive = true, func(response *http.Response) (err error) {
		output.Writer, output.err = openOutput()
		if output.err == nil {
			summary, err = backup.Verify(io.TeeReader(
				&idleTimeoutReader{response: response, timeout: baseAttemptTimeout}, &output))
		}
		if output.err != nil {
			return nil // Another attempt cannot repair the caller's disk.
		}
		return err
	}
	if err := c.execute(ctx, request); err != nil {
		return BackupSummary{}, err
	}
	return summary, output.err
}

// failureRecorder remembers the first error of its Writer.
type failureRecorder struct {
	io.Writer
	err error
}

func (w *failureRecorder) Write(data []byte) (writtenSize int, err error) {
	if w.err == nil {
		writtenSize, w.err = w.Writer.Write(data)
	}
	return writtenSize, w.err
}
