package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// Every header starts with magic and formatVersion.
	magic         = "EPILOG ARCHIVE\n"
	formatVersion = 1
	// maxReadSize bounds what a name or a header can make a reader allocate.
	maxReadSize = 256 << 20
	// concurrentReadCount hides the latency of an object store, which is tens of milliseconds.
	concurrentReadCount = 32
)

// ErrCorrupt reports an object that does not match its checksum or its format.
var ErrCorrupt = errors.New("the object is damaged")

// kind is the class of an object, and the directory that has it.
type kind string

const (
	kindSegment    kind = "log"
	kindSmallIndex kind = "index-1"
	kindLargeIndex kind = "index-2"
	kindCheckpoint kind = "checkpoint"
	// An object of kindOldest is empty, and has the position and the time of the oldest checkpoint.
	kindOldest kind = "oldest"
	// An object of kindStart or kindGap is empty. Its position is that before a block which continues no earlier
	// segment, so the archive needs a checkpoint from there on. Before kindGap, some states cannot be restored. One
	// may also have the position of the checkpoint that ends those states.
	kindStart kind = "start"
	kindGap   kind = "gap"
)

// object is the parsed name of an object. Names sort by position, so a listing can start at any position.
type object struct {
	kind kind
	// position, without its Hash, is that of a checkpoint or of the last block that the object covers.
	position block.Position
	// time is the highest wall time of those blocks. For a checkpoint it is that of the block that certifies it,
	// because the first state after a restore has the old time of its backup. See also findBase.
	time int64
	// The object starts with headerSize bytes that have headerChecksum. In a table, the buckets follow up to
	// tableSize. A checkpoint's tableSize is the size of the whole object.
	headerSize, tableSize int64
	headerChecksum        uint32
}

// The high bits of the sequence name a subdirectory, which so has at most 65,536 files.
const (
	positionFormat  = "%012x-%012x/%04x-"
	nameFormat      = positionFormat + "%x-%x-%x-%x-%08x"
	lowSequenceBits = 16
)

func newObject(kind kind, position block.Position, time int64, header []byte, tableSize int64) object {
	position.Hash = block.Hash{}
	return object{
		kind: kind, position: position, time: time, headerSize: int64(len(header)), tableSize: tableSize,
		headerChecksum: wire.Checksum(header),
	}
}

func (o object) formatName() string {
	return string(o.kind) + "/" + fmt.Sprintf(nameFormat, o.position.History, o.position.Sequence>>lowSequenceBits,
		uint16(o.position.Sequence), o.position.Index, uint64(o.time), o.headerSize, o.tableSize, o.headerChecksum)
}

// parseName reverses formatName.
func parseName(name string) (parsed object, isValid bool) {
	directory, rest, _ := strings.Cut(name, "/")
	var highSequence, lowSequence, wallTime uint64
	_, err := fmt.Sscanf(rest, nameFormat, &parsed.position.History, &highSequence, &lowSequence,
		&parsed.position.Index, &wallTime, &parsed.headerSize, &parsed.tableSize, &parsed.headerChecksum)
	parsed.kind, parsed.time = kind(directory), int64(wallTime)
	parsed.position.Sequence = highSequence<<lowSequenceBits | lowSequence
	hasValidSizes := 0 <= parsed.headerSize && parsed.headerSize <= parsed.tableSize
	return parsed, err == nil && hasValidSizes && parsed.formatName() == name
}

// Archive is one location. It is safe for concurrent use.
type Archive struct {
	location string
	objects  objectstore.Store
}

// Open returns the archive at location, which is a directory or s3://BUCKET/PATH. It performs no request.
func Open(location string) (*Archive, error) {
	objects, err := objectstore.Open(location)
	return &Archive{location: location, objects: objects}, err
}

// visitObjects calls visit for each object of a kind beyond after, in order, until it returns false. It skips the
// files of other programs.
func (a *Archive) visitObjects(ctx context.Context, kind kind, after block.Position, visit func(object) bool) error {
	var startAfter string
	if after.History != 0 {
		startAfter = string(kind) + "/" + fmt.Sprintf(positionFormat, after.History, after.Sequence>>lowSequenceBits,
			uint16(after.Sequence)) + "~"
	}
	previous := startAfter
	for name, err := range a.objects.List(ctx, string(kind), startAfter) {
		if err != nil {
			return err
		}
		listed, isValid := parseName(name)
		if !isValid {
			continue
		} else if name <= previous {
			return fmt.Errorf("list %s: %w", a.location, objectstore.NewOrderError(name, previous))
		}
		if previous = name; !visit(listed) {
			break
		}
	}
	return nil
}

// checkListingOrder is for readers, since not every release's archiver has checked the server. A reader's own
// listings start near their end, and may be too short to show a wrong order.
func (a *Archive) checkListingOrder(ctx context.Context) error {
	const namesPerRequest = 1000
	count := 0
	return a.visitObjects(ctx, kindSegment, block.Position{}, func(object) bool {
		count++
		return count < namesPerRequest
	})
}

func (a *Archive) listObjects(ctx context.Context, kind kind, after block.Position) (objects []object, err error) {
	err = a.visitObjects(ctx, kind, after, func(listed object) bool {
		objects = append(objects, listed)
		return true
	})
	return objects, err
}

// getLast returns the zero object if objects is empty. Its position precedes every other.
func getLast(objects []object) (last object) {
	if len(objects) > 0 {
		last = objects[len(objects)-1]
	}
	return last
}

// extent is a checksummed part of an object.
type extent struct {
	offset, size int64
	checksum     uint32
}

func (o object) getHeaderExtent() extent {
	return extent{size: o.headerSize, checksum: o.headerChecksum}
}

// readBytes returns exactly size bytes, which the caller verifies.
func (a *Archive) readBytes(ctx context.Context, source object, offset, size int64) ([]byte, error) {
	if size > maxReadSize {
		return nil, a.wrapDamage(source, fmt.Errorf("a part has %d bytes, over the limit of %d", size, maxReadSize))
	}
	content, err := a.objects.Open(ctx, source.formatName(), offset, size)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	// A connection that ends early gives an error here. Only a truncated object gives too few bytes without one.
	buffer := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.LimitReader(content, size)); err != nil {
		return nil, fmt.Errorf("read %s of %s: %w", source.formatName(), a.location, err)
	} else if int64(buffer.Len()) < size {
		return nil, a.wrapDamage(source, fmt.Errorf("it ends before byte %d", offset+size))
	}
	return buffer.Bytes(), nil
}

// readExtent returns the verified bytes of part. It takes them from cached, the object's first bytes, if it can.
func (a *Archive) readExtent(ctx context.Context, source object, part extent, cached []byte) (data []byte, err error) {
	if part.offset+part.size <= int64(len(cached)) {
		data = cached[part.offset:][:part.size]
	} else if data, err = a.readBytes(ctx, source, part.offset, part.size); err != nil {
		return nil, err
	}
	if actual := wire.Checksum(data); actual != part.checksum {
		return nil, a.wrapDamage(source, fmt.Errorf("the %d bytes at %d have the checksum %08x, expected %08x",
			part.size, part.offset, actual, part.checksum))
	}
	return data, nil
}

func (a *Archive) wrapDamage(source object, cause error) error {
	if cause == nil {
		return nil
	} else if !errors.Is(cause, errUnknownVersion) {
		cause = fmt.Errorf("%w: %w", ErrCorrupt, cause)
	}
	return fmt.Errorf("read %s of %s: %w", source.formatName(), a.location, cause)
}

func (a *Archive) putObject(ctx context.Context, name string, content []byte) error {
	return a.objects.Put(ctx, name, bytes.NewReader(content), int64(len(content)))
}

// errUnknownVersion is no damage, so an archiver stops at such an object instead of writing around it.
var errUnknownVersion = errors.New("a newer release has written it")

func encodeHeader(content []byte) []byte {
	return append(append([]byte(magic), formatVersion), wire.Compress(content)...)
}

func decodeHeader(header []byte) ([]byte, error) {
	rest, hasMagic := bytes.CutPrefix(header, []byte(magic))
	if !hasMagic || len(rest) == 0 {
		return nil, errors.New("it was not written by `epilog archive`")
	} else if rest[0] != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d: %w", rest[0], formatVersion, errUnknownVersion)
	}
	return wire.Decompress(nil, rest[1:], maxReadSize)
}

// mapConcurrently returns the results of read in the order of inputs.
func mapConcurrently[Input, Result any](
	ctx context.Context, inputs []Input, read func(context.Context, Input) (Result, error),
) ([]Result, error) {
	results := make([]Result, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentReadCount)
	for i, input := range inputs {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				results[i], err = read(ctx, input)
			}
			return err
		})
	}
	return results, group.Wait()
}
