package apitypes

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// BinaryPageType is the media type of a Page that needs no escaping. Every number is an
// unsigned varint, and every string is its length followed by its bytes:
//
//	page = index, item..., "", cursor
//	item = key, mod_index, expires_at in Unix nanoseconds or 0, value
//
// A key is never empty, so a page that was cut short cannot be taken for a whole one.
const BinaryPageType = "application/vnd.epilog.page"

// OwnerPageType is BinaryPageType with one more number after each item: the sum of 1 if it expires and is the
// entry of a rule set, and 2 if it is the hidden value of the preceding item.
const OwnerPageType = "application/vnd.epilog.owner-page"

const (
	ownerPublished = 1 << iota
	ownerHidden
)

// AppendOwner appends what follows item in a page of OwnerPageType.
func AppendOwner(buffer []byte, item *kv.Item, isHidden bool) []byte {
	var owner byte
	if item.IsPublished {
		owner |= ownerPublished
	}
	if isHidden {
		owner |= ownerHidden
	}
	return append(buffer, owner)
}

// AppendBinaryPageStart appends what precedes the items of a page.
func AppendBinaryPageStart(buffer []byte, index uint64) []byte {
	return binary.AppendUvarint(buffer, index)
}

// StreamBinaryItem appends item, and calls spill after each part of its value.
func StreamBinaryItem(buffer []byte, item *kv.Item, spill SpillFunc) []byte {
	const pieceSize = 48 << 10
	buffer = wire.AppendBytes(buffer, item.Key)
	buffer = wire.AppendUvarints(buffer, item.ModIndex, uint64(item.ExpiresAt), uint64(len(item.Value)))
	for piece := range slices.Chunk(item.Value, pieceSize) {
		buffer = spill(append(buffer, piece...))
	}
	return buffer
}

// AppendBinaryPageEnd appends what follows the items of a page.
func AppendBinaryPageEnd(buffer []byte, cursor string) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, ""), cursor)
}

// pageReader keeps its first error, after which it reads only zeros and empty strings.
type pageReader struct {
	input *bufio.Reader
	err   error
}

func (r *pageReader) readNumber() (number uint64) {
	if r.err == nil {
		number, r.err = binary.ReadUvarint(r.input)
	}
	return number
}

func (r *pageReader) readLength(maximum uint64) int {
	length := r.readNumber()
	if length > maximum {
		r.err = cmp.Or(r.err, fmt.Errorf("a string has %d bytes, over the limit of %d", length, maximum))
	}
	if r.err != nil {
		return 0
	}
	return int(length)
}

// readText reads a key or a cursor, both of which fit the buffer of input.
func (r *pageReader) readText() string {
	data, err := r.input.Peek(r.readLength(2 * kv.MaxKeySize))
	text := string(data)
	_, _ = r.input.Discard(len(data)) // Those bytes are buffered.
	r.err = cmp.Or(r.err, err)
	return text
}

func (r *pageReader) readValue() []byte {
	value := make([]byte, r.readLength(kv.MaxValueSize))
	_, err := io.ReadFull(r.input, value)
	r.err = cmp.Or(r.err, err)
	return value
}

// ReadBinaryPage decodes a response of BinaryPageType.
func ReadBinaryPage(input io.Reader) (Page, error) { return readPage(input, false) }

// ReadOwnerPage decodes a response of OwnerPageType.
func ReadOwnerPage(input io.Reader) (Page, error) { return readPage(input, true) }

func readPage(input io.Reader, hasOwners bool) (Page, error) {
	reader := pageReader{input: bufio.NewReaderSize(input, 32<<10)}
	page := Page{Index: reader.readNumber(), Items: []Item{}}
	for key := reader.readText(); key != "" && reader.err == nil; key = reader.readText() {
		item := Item{Key: key, ModIndex: reader.readNumber()}
		item.ExpiresAt = ConvertExpiry(int64(reader.readNumber()))
		item.Value = reader.readValue()
		if hasOwners {
			owner := reader.readNumber()
			if item.IsPublished = owner&ownerPublished != 0; owner&ownerHidden != 0 && len(page.Items) > 0 {
				page.Items[len(page.Items)-1].Hidden = new(item)
				continue
			}
		}
		if len(page.Items) == cap(page.Items) {
			page.Items = slices.Grow(page.Items, max(128, 3*len(page.Items))) // append would copy five times as much.
		}
		page.Items = append(page.Items, item)
	}
	page.Cursor = reader.readText()
	if reader.err != nil {
		return Page{}, fmt.Errorf("decode the page after %d items: %w", len(page.Items), reader.err)
	}
	return page, nil
}
