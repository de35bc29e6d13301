package codec

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/hulvane/epilog/internal/model/wire"
)

// These constants are part of the format.
const (
	tableVersion = 1
	codeBits     = 12
	codeCount    = 1 << codeBits

	// Codes below byteCodeCount stand for one byte, and those up to firstNearCopyCode for a token.
	byteCodeCount = 256
	maxTokenCount = firstNearCopyCode - byteCodeCount
	maxTokenSize  = 32
	// maxPoolSize bounds the total size of the tokens, so that they stay in the CPU's cache.
	maxPoolSize = 48 << 10

	// A copy code gives a length. The distance follows in one code if it is near, and otherwise in two.
	copyLengthCount   = 64
	minCopyLength     = 8
	maxCopyLength     = minCopyLength + copyLengthCount - 1
	firstFarCopyCode  = codeCount - copyLengthCount
	firstNearCopyCode = firstFarCopyCode - copyLengthCount
)

// TableID is the SHA-256 of a table's encoding. A nil Table has the zero TableID.
type TableID [sha256.Size]byte

// Table is an immutable set of tokens. A nil *Table compresses nothing.
type Table struct {
	// entries holds, for each code, the token's offset in pool times 256, plus its size.
	entries [codeCount]uint32
	// pool has room for a read of maxTokenSize bytes at any 16-bit offset.
	pool [1<<16 + maxTokenSize]byte

	id      TableID
	encoded []byte
	getTrie func() *trie
}

// newTable returns the table of tokens, which must be sorted and within the format's limits.
func newTable(tokens [][]byte) *Table {
	t := &Table{encoded: []byte{tableVersion}}
	for code := range byteCodeCount {
		t.pool[code], t.entries[code] = byte(code), uint32(code<<8|1)
	}
	offset := byteCodeCount
	var previous []byte
	for i, token := range tokens {
		t.entries[byteCodeCount+i] = uint32(offset<<8 | len(token))
		offset += copy(t.pool[offset:], token)
		shared := 0
		for shared < len(previous) && previous[shared] == token[shared] {
			shared++
		}
		t.encoded = wire.AppendBytes(append(t.encoded, byte(shared)), token[shared:])
		previous = token
	}
	t.id = sha256.Sum256(t.encoded)
	t.getTrie = sync.OnceValue(func() *trie { return buildTrie(tokens) })
	return t
}

// ID identifies the table.
func (t *Table) ID() TableID {
	if t == nil {
		return TableID{}
	}
	return t.id
}

// Bytes returns the encoding that LoadTable reads. It must not be modified.
func (t *Table) Bytes() []byte { return t.encoded }

func (t *Table) getToken(code uint32) []byte {
	entry := t.entries[code]
	return t.pool[entry>>8:][:byte(entry)]
}

// loadedTables maps a TableID to a weak.Pointer[Table]. Every chunk embeds its table, and reads
// are fast only if they all use one copy.
var loadedTables sync.Map

// FindTable returns the table with id if it is in use in this process, and otherwise nil.
func FindTable(id TableID) *Table {
	if pointer, found := loadedTables.Load(id); found {
		return pointer.(weak.Pointer[Table]).Value()
	}
	return nil
}

// LoadTable reverses Table.Bytes. It retains no bytes of encoded.
func LoadTable(encoded []byte) (*Table, error) {
	if t := FindTable(sha256.Sum256(encoded)); t != nil {
		return t, nil
	}
	tokens, err := decodeTokens(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode compression table: %w", err)
	}
	t := newTable(tokens)
	if !bytes.Equal(t.encoded, encoded) {
		return nil, fmt.Errorf("decode compression table: its %d bytes are not in canonical form", len(encoded))
	}
	return internTable(t), nil
}

func decodeTokens(encoded []byte) (tokens [][]byte, err error) {
	reader := wire.NewReader(encoded)
	if version := reader.Byte(); version != tableVersion {
		reader.Failf("version is %d, expected %d", version, tableVersion)
	}
	var previous []byte
	for poolSize := 0; reader.Err() == nil && reader.Len() > 0; {
		shared := min(int(reader.Byte()), len(previous))
		token := slices.Concat(previous[:shared], reader.Bytes())
		tokens, poolSize = append(tokens, token), poolSize+len(token)
		if len(token) < 2 || len(token) > maxTokenSize || bytes.Compare(previous, token) >= 0 {
			reader.Failf("token %d is out of order, or its size %d is outside [2, %d]", len(tokens), len(token),
				maxTokenSize)
		}
		if len(tokens) > maxTokenCount || poolSize > maxPoolSize {
			reader.Failf("more than %d tokens or %d bytes", maxTokenCount, maxPoolSize)
		}
		previous = token
	}
	return tokens, reader.Finish()
}

// internTable returns the copy of t that is already in use, or else registers t.
func internTable(t *Table) *Table {
	id, pointer := t.id, weak.Make(t)
	for {
		other, isPresent := loadedTables.LoadOrStore(id, pointer)
		if !isPresent {
			runtime.AddCleanup(t, func(id TableID) { loadedTables.CompareAndDelete(id, pointer) }, id)
			return t
		}
		if existing := other.(weak.Pointer[Table]).Value(); existing != nil {
			return existing
		}
		loadedTables.CompareAndDelete(id, other)
	}
}
