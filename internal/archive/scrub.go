package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// A step of a scrubber ends at either limit, unless the archive is so large that a pass would then be late. That
	// bounds what a provider charges for a small archive: 2.3 GB and 37,000 requests a day for each scrubber.
	maxScrubSize, maxScrubPartCount = 16 << 20, 256
	// Each step of a scrubber reads at least 1/scrubShareCount of the bytes or of the parts. So a pass has at most
	// twice that many steps, and ends within 20 hours, before the daily checkpoint replaces its base.
	scrubShareCount = 60
)

// scrubber reads, in rotation, the chunks and the segments that a restore of the newest state would read.
// Damage there would otherwise show in a disaster, when no node can supply another checkpoint.
type scrubber struct {
	// nextPart counts the chunks of base and then the segments, of which the archiver only appends more.
	base     object
	nextPart int
	// stepTime is that of the last step that found no damage.
	stepTime time.Time
	ioErrors ioErrorCounter
	// minStepSize replaces maxScrubSize, unless it is 0.
	minStepSize int64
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
	partCount, totalSize := len(chunks)+len(chain), base.tableSize
	for _, segment := range chain {
		totalSize += segment.getPagesSize()
	}
	if base != s.base { // An archiver that restarts more often than it passes must still reach every part.
		s.base, s.nextPart = base, rand.IntN(max(partCount, 1))
	}
	remainingCount := min(max(maxScrubPartCount, partCount/scrubShareCount+1), partCount)
	remainingSize, part := max(s.getMinStepSize(), totalSize/scrubShareCount+1), s.nextPart
	for ; remainingCount > 0 && remainingSize > 0; part, remainingCount = part+1, remainingCount-1 {
		if part %= partCount; part < len(chunks) {
			err = archive.verifyChunk(ctx, base, chunks[part])
			remainingSize -= chunks[part].size
		} else {
			segment := chain[part-len(chunks)]
			err = archive.verifySegment(ctx, segment)
			remainingSize -= segment.getPagesSize()
		}
		if err != nil {
			return err
		}
	}
	s.nextPart, s.stepTime = part, time.Now()
	return nil
}

func (s *scrubber) getMinStepSize() int64 { return cmp.Or(s.minStepSize, maxScrubSize) }

func (s *segmentInfo) getPagesSize() int64 {
	last := s.pages[len(s.pages)-1]
	return last.offset + last.size
}

func (a *Archive) verifySegment(ctx context.Context, segment *segmentInfo) error {
	_, err := a.readPages(ctx, segment, 0, len(segment.pages))
	return err
}

func (a *Archive) verifyChunk(ctx context.Context, source object, chunk chunkExtent) error {
	data, err := a.readBytes(ctx, source, chunk.offset, chunk.size)
	if err == nil && sha256.Sum256(data) != chunk.hash {
		return a.wrapDamage(source, fmt.Errorf("the %d bytes at %d are not chunk %s", chunk.size, chunk.offset,
			chunk.hash))
	}
	return err
}
