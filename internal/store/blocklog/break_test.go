package blocklog

import (
	"os"
	"testing"
)

func TestBreakBeforeTheBaseKeepsTheLaterSegments(t *testing.T) {
	blocks := sealBlocks(15)
	for _, damageSegment := range []func(string) error{
		os.Remove, func(path string) error { return os.Truncate(path, 1) },
	} {
		for _, damagedIndex := range []int{0, 2} {
			for _, isCovered := range []bool{true, false} {
				directory := t.TempDir()
				requireNoError(t, openLog(t, directory, blocks...).Close())
				files, err := listSegmentFiles(directory)
				requireNoError(t, err)
				requireNoError(t, damageSegment(files[damagedIndex].path))
				baseSequence := files[damagedIndex+1].firstSequence - 1
				expected := blocks[baseSequence:]
				if !isCovered && damagedIndex > 0 {
					baseSequence = files[damagedIndex].firstSequence - 1
					expected = blocks[:baseSequence]
				}
				if head, _ := ReadHead(directory); head != blocks[len(blocks)-1].Position() {
					t.Errorf("ReadHead = %+v, expected the last block", head)
				}
				log, err := OpenAfter(directory, baseSequence)
				requireNoError(t, err)
				checkContent(t, log, expected)
				requireNoError(t, log.Close())
				checkContent(t, openLog(t, directory), expected)
			}
		}
	}
}

func TestBreakAfterTheBaseDropsTheLaterSegments(t *testing.T) {
	blocks := sealBlocks(15)
	for _, damageSegment := range []func(string) error{
		os.Remove, func(path string) error { return os.Truncate(path, 1) },
	} {
		directory := t.TempDir()
		requireNoError(t, openLog(t, directory, blocks...).Close())
		files, err := listSegmentFiles(directory)
		requireNoError(t, err)
		requireNoError(t, damageSegment(files[2].path))
		baseSequence := files[3].firstSequence - 2 // Only one block after it is lost.
		log, err := OpenAfter(directory, baseSequence)
		requireNoError(t, err)
		if head, _ := log.Head(); head.Sequence > baseSequence {
			t.Errorf("head = %d, expected no block after the base %d", head.Sequence, baseSequence)
		}
		requireNoError(t, log.Close())
	}
}
