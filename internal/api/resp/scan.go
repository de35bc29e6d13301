package resp

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store/chunk"
)

const (
	// COUNT is a hint. Clients default to 10, which would take 400,000 round trips
	// for 4 million keys.
	minScanCount, maxScanCount = 1000, 10_000
	cursorsPerGeneration       = 2048
	// maxCursorID is exact as a float64, for clients in Lua and JavaScript.
	maxCursorID = 1 << 46
)

// scanCursor is where a scan continues. It holds no view.
type scanCursor struct {
	index   uint64
	nextKey []byte
	// previousID stays valid until this cursor is used, so that a client can retry a page.
	previousID uint64
}

// cursorTable maps the integers that clients expect to cursors. The connections of one token share
// it, because a client's pool may send each page on another one. IDs are random, so
// that a cursor of another node or of an earlier process is an error.
type cursorTable struct {
	mutex sync.Mutex
	// When newer is full it replaces older.
	newer, older map[uint64]scanCursor
}

// getCursorTable returns that of the caller's token, so that no other caller can expire its cursors.
func (s *session) getCursorTable() *cursorTable {
	table, _ := s.server.cursorTables.LoadOrStore(s.caller.Name(), &cursorTable{})
	return table.(*cursorTable)
}

func (t *cursorTable) addCursor(cursor scanCursor) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.newer == nil || len(t.newer) == cursorsPerGeneration {
		t.newer, t.older = map[uint64]scanCursor{}, t.newer
	}
	for {
		if id := 1 + rand.Uint64N(maxCursorID); t.newer[id].index == 0 && t.older[id].index == 0 {
			t.newer[id] = cursor
			return id
		}
	}
}

func (t *cursorTable) useCursor(id uint64) (scanCursor, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor, found := t.newer[id]
	if !found {
		cursor, found = t.older[id]
	}
	delete(t.newer, cursor.previousID)
	delete(t.older, cursor.previousID)
	return cursor, found
}

type scanRequest struct {
	cursorID uint64
	pattern  glob
	// count is the number of keys to examine.
	count uint64
	// excludesStrings is set by a TYPE that no key has.
	excludesStrings bool
	// collectionSize is the length of the prefix of a set or hash, which replies omit.
	collectionSize int
	includesValues bool
}

// parseScanRequest takes the prefix of a set or hash, or nil for SCAN.
func parseScanRequest(collection []byte, arguments [][]byte) (request scanRequest, err error) {
	request.pattern.rest = []byte("*")
	request.cursorID, err = parseInteger("cursor", arguments[0], 0, math.MaxUint64)
	for option := range slices.Chunk(arguments[1:], 2) {
		switch keyword := parseKeyword(option[0]); {
		case err != nil:
		case len(option) == 2 && keyword == "MATCH":
			request.pattern, err = parseGlob(option[1])
		case len(option) == 2 && keyword == "COUNT":
			request.count, err = parseInteger("COUNT", option[1], 1, math.MaxInt64)
		case len(option) == 2 && keyword == "TYPE" && collection == nil:
			request.excludesStrings = parseKeyword(option[1]) != "STRING"
		default:
			err = errcode.New(errcode.InvalidRequest,
				"syntax error at %q, expected an option such as MATCH or COUNT with a value", keyword)
		}
	}
	request.count = min(max(request.count, minScanCount), maxScanCount)
	request.pattern.prefix, request.collectionSize = slices.Concat(collection, request.pattern.prefix), len(collection)
	return request, err
}

func executeScan(s *session, arguments [][]byte) error { return s.scanKeys(nil, arguments, false) }

func executeSScan(s *session, arguments [][]byte) error { return s.scanCollection(arguments, false) }

func executeHScan(s *session, arguments [][]byte) error {
	// After the name and the cursor, every other option has a value.
	for i := 2; i < len(arguments); i += 2 {
		if parseKeyword(arguments[i]) == "NOVALUES" {
			return s.scanCollection(slices.Concat(arguments[:i], arguments[i+1:]), false)
		}
	}
	return s.scanCollection(arguments, true)
}

func (s *session) scanCollection(arguments [][]byte, includesValues bool) error {
	prefix, err := s.buildMemberKey(arguments[0], nil)
	if err != nil {
		return err
	}
	return s.scanKeys(prefix, arguments[1:], includesValues)
}

func (s *session) scanKeys(collection []byte, arguments [][]byte, includesValues bool) error {
	request, err := parseScanRequest(collection, arguments)
	if err != nil {
		return err
	}
	request.includesValues = includesValues
	keys := kv.PrefixRange(request.pattern.prefix)
	if request.cursorID == 0 {
		return s.writeScanPage(&s.read, keys, &request)
	}
	cursor, found := s.getCursorTable().useCursor(request.cursorID)
	if !found {
		return errcode.New(errcode.Compacted,
			"cursor %d has expired or belongs to another node or token; start again at cursor 0", request.cursorID)
	}
	if !keys.Contains(cursor.nextKey) {
		return errcode.New(errcode.InvalidRequest, "cursor %d continues a scan with another name or MATCH pattern",
			request.cursorID)
	}
	keys.Start = cursor.nextKey
	past, err := s.server.service.OpenRead(s.server.ctx, s.caller, &service.ReadOptions{
		Index: cursor.index, Keys: keys,
	})
	if err != nil {
		return err
	}
	defer past.Release()
	return s.writeScanPage(&past, keys, &request)
}

func (s *session) writeScanPage(read *service.Read, keys kv.Range, request *scanRequest) (err error) {
	start := len(s.reply.data)
	var matchCount int
	var nextKey []byte
	if !request.excludesStrings {
		if matchCount, nextKey, err = s.writeMatchingKeys(read, keys, request); err != nil {
			return err
		}
	}
	var nextID uint64
	if nextKey != nil {
		nextID = s.getCursorTable().addCursor(scanCursor{
			index: read.Index, nextKey: nextKey, previousID: request.cursorID,
		})
	}
	s.reply.insertAt(start, func() {
		s.reply.writeArray(2)
		s.reply.writeString(strconv.FormatUint(nextID, 10))
		s.reply.writeArray(matchCount)
	})
	return nil
}

// writeMatchingKeys examines up to request.count keys, and counts the elements that it writes.
// nextKey is nil if no more remain.
func (s *session) writeMatchingKeys(
	read *service.Read, keys kv.Range, request *scanRequest,
) (matchCount int, nextKey []byte, err error) {
	limit := request.count
	err = read.ScanRecords(keys, func(item *chunk.Record) bool {
		if limit == 0 {
			nextKey = bytes.Clone(item.Key)
			return false
		}
		limit--
		if !request.pattern.matchesKey(item.Key) {
			return true
		}
		s.reply.writeBulk(item.Key[request.collectionSize:])
		matchCount++
		if request.includesValues {
			s.reply.writeValue(item.Value)
			matchCount++
		}
		return s.reply.overflow == nil
	})
	return matchCount, nextKey, err
}

func executeKeys(s *session, arguments [][]byte) error {
	pattern, err := parseGlob(arguments[0])
	if err != nil {
		return err
	}
	start := len(s.reply.data)
	request := scanRequest{pattern: pattern, count: math.MaxUint64}
	matchCount, _, err := s.writeMatchingKeys(&s.read, kv.PrefixRange(pattern.prefix), &request)
	s.reply.insertAt(start, func() { s.reply.writeArray(matchCount) })
	return err
}

func executeDBSize(s *session, _ [][]byte) error {
	var keyCount int64
	err := s.read.ScanRecords(kv.Range{}, func(*chunk.Record) bool {
		keyCount++
		return true
	})
	s.reply.writeInteger(keyCount)
	return err
}
