package block

import (
	"errors"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A filtered block is what a scoped follower stores in place of a block of the cluster. It has the header of
// that block and states its hash, so both have the same Position. Its body keeps only the operations of the
// scope, and is not signed.
//
// Nothing proves that such a body belongs to the stated hash. So Parse, which reads everything that peers
// send, refuses the format, and only CompressFiltered and ParseStored accept it.
const (
	// FilteredFlag is added to the format version of a filtered block, and of the manifest of a scoped state.
	FilteredFlag = 0x80
	// MaxFilteredBodySize exceeds MaxBodySize, because a filtered block has whole values, never a PartialValue.
	MaxFilteredBodySize = 64 << 20
	// MaxFilteredSize bounds an encoded filtered block.
	MaxFilteredSize = MaxFilteredBodySize + 1<<20
)

// IsFiltered reports whether b is a filtered block.
func (b *Block) IsFiltered() bool { return len(b.encoded) > 0 && b.encoded[0]&FilteredFlag != 0 }

// EncodeFiltered returns the filtered block that replaces the body of source by body. That must have as many
// modifying transactions. The result is not compressed: a stream does that across many small blocks.
func EncodeFiltered(source *Block, body *Body) ([]byte, error) {
	encodedBody := body.encode()
	if err := checkFilteredSize(source, len(encodedBody)); err != nil {
		return nil, err
	}
	return encodeFiltered(source, encodedBody), nil
}

func checkFilteredSize(source *Block, bodySize int) error {
	if bodySize > MaxFilteredBodySize {
		return fmt.Errorf("filtered block %d has %d bytes, over the limit of %d", source.Sequence, bodySize,
			MaxFilteredBodySize)
	}
	return nil
}

// SplitFiltered is EncodeFiltered for a body in which the first value of fragment i lacks its first omittedSizes[i]
// bytes. It returns the pieces of the encoding between which those bytes belong, for each size that is not 0.
func SplitFiltered(source *Block, body *Body, omittedSizes []int) (pieces [][]byte, err error) {
	encoded, bodySize := wire.AppendUvarints(nil, uint64(len(body.Fragments))), 0
	for i := range body.Fragments {
		fragment, start := &body.Fragments[i], len(encoded)
		if encoded = appendFragment(encoded, fragment); omittedSizes[i] > 0 {
			var head []byte
			start += len(wire.AppendUvarints(nil, fragment.StagingID, uint64(len(fragment.Ops))))
			head, encoded = kv.SplitAtValue(encoded, start, &fragment.Ops[0], omittedSizes[i])
			pieces, bodySize = append(pieces, head), bodySize+len(head)+omittedSizes[i]
		}
	}
	rest := *body
	rest.Fragments = nil
	encoded = append(encoded, rest.encode()[1:]...) // The first byte counts the fragments.
	bodySize += len(encoded)
	pieces = append(pieces, append(encoded, source.hash[:]...))
	header := source.encodeWithBody(FilteredFlag, nil) // Its last byte is the size of that empty body.
	pieces[0] = append(wire.AppendUvarints(header[:len(header)-1], uint64(bodySize)), pieces[0]...)
	return pieces, checkFilteredSize(source, bodySize)
}

func encodeFiltered(source *Block, body []byte) []byte {
	return append(source.encodeWithBody(FilteredFlag, body), source.hash[:]...)
}

// CompressFiltered turns a result of EncodeFiltered into a block. That retains a small encoded, so that
// applying it needs no decompression.
func CompressFiltered(encoded []byte) (*Block, error) {
	received, err := ParseStored(encoded)
	if err != nil {
		return nil, err
	} else if !received.IsFiltered() {
		return nil, errors.New("parse block: it is not filtered")
	}
	const maxRetainedSize = 16 << 10
	compressed, err := ParseStored(encodeFiltered(received, wire.Compress(received.compressedBody)))
	if err == nil && len(encoded) <= maxRetainedSize {
		compressed.plainBody = received.compressedBody
	}
	return compressed, err
}

// ParseStored is Parse for the node's own files and memory. It accepts filtered blocks, and leaves
// the attachments to the caller's checksum.
func ParseStored(encoded []byte) (*Block, error) {
	if len(encoded) == 0 || encoded[0]&FilteredFlag == 0 {
		return parseComplete(encoded)
	}
	reader := wire.NewReader(encoded)
	parsed := readBlock(reader, encoded, FilteredFlag, MaxFilteredSize)
	parsed.hash = ReadHash(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse filtered block: %w", err)
	}
	return parsed, nil
}
