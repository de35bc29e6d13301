package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"
)

// A step of a scrubber ends at either limit. That bounds what a provider charges for it: 2.3 GB and 37,000 requests
// a day, which is twice the segments of that time.
const maxScrubSize, maxScrubPartCount = 16 << 20, 256

// scrubber reads, in rotation, the chunks and the segments that a restore of the newest state would read.
// Damage there would otherwise show in a disaster, when no node can supply another checkpoint.
type scrubber struct {
	// nextPart counts the chunks of base and then the segments, of which the archiver only appends more.
	base     object
	nextPart int
	// stepTime is that of the last step that found no damage.
	stepTime time.Time
}

// verifyNextParts takes the results of planReplay. After an error the next call reads the same parts.
func (s *scrubber) verifyNextParts(ctx context.Context, archive *Archive, base object, chain []*segmentInfo) error {
	if time.Since(s.stepTime) < replayCheckInterval {
		return nil
	}
	checkpoint, err := archive.readCheckpoint(ctx, base)
	if err != nil {
		return err
	}
	chunks := listChunkExtents(base, checkpoint.Manifest)
	if base != s.base || s.nextPart >= len(chunks)+len(chain) {
		s.base, s.nextPart = base, 0
	}
	part, end := s.nextPart, min(s.nextPart+maxScrubPartCount, len(chunks)+len(chain))
	for size := int64(0); part < end && size < maxScrubSize; part++ {
		if part < len(chunks) {
			err = archive.verifyChunk(ctx, base, chunks[part])
			size += chunks[part].size
		} else {
			segment := chain[part-len(chunks)]
			_, err = archive.readPages(ctx, segment, 0, len(segment.pages))
			last := segment.pages[len(segment.pages)-1]
			size += last.offset + last.size
		}
		if err != nil {
			return err
		}
	}
	s.nextPart, s.stepTime = part, time.Now()
	return nil
}

func (a *Archive) verifyChunk(ctx context.Context, source object, chunk chunkExtent) error {
	data, err := a.readBytes(ctx, source, chunk.offset, chunk.size)
	if err == nil && sha256.Sum256(data) != chunk.hash {
		return a.wrapDamage(source, fmt.Errorf("the %d bytes at %d are not chunk %s", chunk.size, chunk.offset,
			chunk.hash))
	}
	return err
}
