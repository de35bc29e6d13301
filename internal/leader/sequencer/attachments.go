package sequencer

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// maxPrefetchCount bounds the attachments that are cut and not yet included, however well they compress.
	maxPrefetchCount = 2048
	// A CompressionTask has compressionBatchCount attachments, and at most maxUnannouncedCount wait for their
	// announcement. One task runs at a time, on compressionCoreCount cores, which leaves the others to writes.
	compressionBatchCount, maxUnannouncedCount, compressionCoreCount = 8, 32, 2
)

// attachmentQueue holds the attachments of a prefetch that no block has included:
//
//	| confirmed | announced | compressed | being compressed |
//	^ start                                                 ^ end
type attachmentQueue struct {
	limit fragmentLimit
	// maxSize bounds compressedSize.
	maxSize    int
	start, end fragmentCursor
	// The first of pending has firstNumber, once it is announced.
	pending     []pendingAttachment
	firstNumber uint64
	// These many leading elements of pending have reached each state. compressedSize is the total of the last.
	confirmedCount, announcedCount, compressedCount int
	compressedSize                                  int
}

type pendingAttachment struct {
	*block.Attachment
	size admission.AttachmentSize
	end  fragmentCursor
}

// isExhausted reports whether q has nothing more to offer for ops. An evaluation may have changed
// those since the attachments were cut, so that a cursor no longer points into them.
func (q *attachmentQueue) isExhausted(ops []kv.Op) bool {
	isBeyondValue := func(cursor fragmentCursor) bool {
		return cursor.opCount < len(ops) && cursor.valueOffset > len(ops[cursor.opCount].Value)
	}
	return q.start.opCount >= len(ops) || isBeyondValue(q.start) || isBeyondValue(q.end)
}

// cutAttachments returns the next attachments to compress, unless others are being compressed or q is full.
func (q *attachmentQueue) cutAttachments(ops []kv.Op) (attachments []*block.Attachment) {
	isFull := q.compressedSize >= q.maxSize || len(q.pending) >= maxPrefetchCount ||
		len(q.pending)-q.announcedCount >= maxUnannouncedCount
	if isFull || q.compressedCount < len(q.pending) {
		return nil
	}
	for len(attachments) < compressionBatchCount && q.end.opCount < len(ops) {
		fragment, size := q.end.cutFragment(ops, q.limit)
		fragment.Ops = slices.Clone(fragment.Ops) // It must keep what was compressed, whatever happens to ops.
		attachments = append(attachments, &block.Attachment{Fragment: fragment})
		q.pending = append(q.pending, pendingAttachment{attachments[len(attachments)-1], size, q.end})
	}
	return attachments
}

func (q *attachmentQueue) markCompressed() {
	for ; q.compressedCount < len(q.pending); q.compressedCount++ {
		compressed := &q.pending[q.compressedCount]
		compressed.size.CompressedSize = compressed.Info.Size
		q.compressedSize += compressed.Info.Size
	}
}

// removeFirst requires that the first attachment is compressed.
func (q *attachmentQueue) removeFirst() {
	if q.announcedCount > 0 {
		q.firstNumber++
	}
	q.confirmedCount, q.announcedCount = max(q.confirmedCount-1, 0), max(q.announcedCount-1, 0)
	q.compressedCount, q.compressedSize = q.compressedCount-1, q.compressedSize-q.pending[0].Info.Size
	q.start, q.pending[0] = q.pending[0].end, pendingAttachment{}
	q.pending = q.pending[1:]
}

// skipToNextOp removes attachments until q starts with a whole operation, where a fragment of the log can end.
// isAtOp is false if the compressed attachments do not reach that far.
func (q *attachmentQueue) skipToNextOp() (skipped admission.AttachmentSize, isAtOp bool) {
	for q.compressedCount > 0 {
		skipped.Add(q.pending[0].size)
		if q.removeFirst(); q.start.valueOffset == 0 {
			return skipped, true
		}
	}
	return skipped, false
}

// CompressionTask compresses attachments.
type CompressionTask struct {
	prefetch    *prefetch
	attachments []*block.Attachment
	err         error
}

// Run may be called on any goroutine.
func (t *CompressionTask) Run() {
	var group errgroup.Group
	group.SetLimit(compressionCoreCount)
	for _, attachment := range t.attachments {
		group.Go(attachment.Compress)
	}
	t.err = group.Wait()
}
