// Package logqueue keeps a blocked log output from blocking the program.
//
// A node logs from Raft's loop and while it holds locks. Its standard error is often a pipe, whose reader stops when
// a container's log driver loses its server. A direct write would then stop consensus or a failover for good.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedSize holds several thousand lines.
	maxQueuedSize = 1 << 20
	// maxWriteWait is far above the duration of a write that does not block, and far below any timeout of a node.
	maxWriteWait = 5 * time.Millisecond
)

// Writer passes each Write to its output, whole and in order, or drops it. It is safe for concurrent use.
type Writer struct {
	output io.Writer
	// reportDrops runs on the goroutine that writes to output.
	reportDrops func(lineCount int)

	mutex                    sync.Mutex
	queue                    [][]byte
	queuedSize, droppedCount int
	// drained is closed when the goroutine that writes queue ends. It is nil while there is none.
	drained chan struct{}
}

// NewWriter returns a Writer for output. It calls reportDrops in place of the lines that it has dropped.
func NewWriter(output io.Writer, reportDrops func(lineCount int)) *Writer {
	return &Writer{output: output, reportDrops: reportDrops}
}

// Write never fails. Unless earlier lines are queued, it waits up to maxWriteWait for the output, so that a crash or an
// exec right after it loses no line.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.droppedCount > 0 || w.queuedSize >= maxQueuedSize {
		w.droppedCount++
	} else {
		w.queue, w.queuedSize = append(w.queue, bytes.Clone(line)), w.queuedSize+len(line)
	}
	wasIdle := w.drained == nil
	if wasIdle {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	w.mutex.Unlock()
	if wasIdle {
		w.Flush(maxWriteWait)
	}
	return len(line), nil
}

// Flush waits until the queue is empty, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

func (w *Writer) drainQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.queue, w.droppedCount
		w.queue, w.queuedSize, w.droppedCount = nil, 0, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		for _, line := range lines {
			_, _ = w.output.Write(line) // A failure of the log has nowhere to be reported.
		}
		if droppedCount > 0 {
			w.reportDrops(droppedCount)
		}
	}
}
