package resp

import "github.com/hulvane/epilog/internal/store"

// parseGet returns a size of 0 unless input starts with a complete GET.
func parseGet(input []byte) (key []byte, size int) {
	const header, keyOffset = "*2\r\n$3\r\n", len("*2\r\n$3\r\nGET\r\n")
	if len(input) <= keyOffset || string(input[:len(header)]) != header ||
		!isGet(input[len(header):keyOffset-2]) || string(input[keyOffset-2:keyOffset]) != "\r\n" {
		return nil, 0
	}
	key, size, _ = parseBulkString(input, keyOffset) // The general parser reports an error.
	return key, size
}

// executeGets answers consecutive GETs at the start of input with one batched
// lookup. It is an optimization only: whatever would wait or fail is left unconsumed.
func (s *session) executeGets(input []byte) (consumed, commandCount int) {
	isWithinRequest := s.multi != nil || s.parser.missingCount > 0 || s.cachesNextReply
	if s.caller == nil || isWithinRequest || len(s.writes.commands) > 0 {
		return 0, 0
	}
	var lookups [store.MaxBatchSize]store.Lookup
	var sizes [store.MaxBatchSize]int
	count := 0
	for ; count < len(lookups); count++ {
		lookups[count].Key, sizes[count] = parseGet(input)
		if sizes[count] == 0 {
			break
		}
		input = input[sizes[count]:]
	}
	if count < 2 || s.mustWaitToRead() || s.openRead() != nil || s.read.GetBatch(lookups[:count]) != nil {
		return 0, 0
	}
	replyStart := len(s.reply.data)
	err := s.read.Guard(func() error {
		for ; commandCount < count && len(s.reply.data) < flushSize; commandCount++ {
			lookup := &lookups[commandCount]
			isCollection, err := s.findCollection(lookup.Key, lookup.Found, nil)
			if isCollection || err != nil || s.reply.reserveSpace(maxHeaderSize+lookup.Value.Size) != nil {
				break
			}
			s.reply.writeOptional(lookup.Value, lookup.Found)
			consumed += sizes[commandCount]
		}
		return nil
	})
	if err != nil {
		s.reply.data = s.reply.data[:replyStart]
		return 0, 0
	}
	return consumed, commandCount
}
