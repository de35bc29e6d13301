package resp

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// getString fails as Redis does if key names a set or hash.
func (s *session) getString(key []byte) (value codec.Value, found bool, err error) {
	value, _, found, err = s.read.Get(key)
	isCollection, err := s.findCollection(key, found, err)
	if isCollection {
		err = errWrongType
	}
	return value, found, err
}

func executeGet(s *session, arguments [][]byte) error {
	value, found, err := s.getString(arguments[0])
	s.reply.writeOptional(value, found)
	return err
}

func executeMGet(s *session, keys [][]byte) error {
	s.reply.writeArray(len(keys))
	var lookups [store.MaxBatchSize]store.Lookup
	for batch := range slices.Chunk(keys, len(lookups)) {
		for i, key := range batch {
			lookups[i].Key = key
		}
		if err := s.read.GetBatch(lookups[:len(batch)]); err != nil || s.reply.overflow != nil {
			return err
		}
		for i := range batch {
			s.reply.writeOptional(lookups[i].Value, lookups[i].Found)
		}
	}
	return nil
}

func executeExists(s *session, keys [][]byte) error {
	var count int64
	for _, key := range keys {
		_, _, found, err := s.read.Get(key)
		if isCollection, err := s.findCollection(key, found, err); err != nil {
			return err
		} else if found || isCollection {
			count++
		}
	}
	s.reply.writeInteger(count)
	return nil
}

func executeType(s *session, arguments [][]byte) error {
	_, _, found, err := s.read.Get(arguments[0])
	isCollection, err := s.findCollection(arguments[0], found, err)
	switch {
	case isCollection:
		storedType, err := s.getStoredType(arguments[0])
		if storedType == "" || storedType == system.Untyped { // Its members are a set and a hash alike.
			return cmp.Or(err, newCollectionError(arguments[0]))
		}
		s.reply.writeLine("+" + string(storedType))
	case found:
		s.reply.writeLine("+string")
	default:
		s.reply.writeLine("+none")
	}
	return err
}

func executeStrLen(s *session, arguments [][]byte) error {
	value, _, err := s.getString(arguments[0])
	s.reply.writeInteger(int64(value.Size))
	return err
}

func executeTTL(s *session, arguments [][]byte) error { return s.writeTTL(arguments[0], time.Second) }

func executePTTL(s *session, arguments [][]byte) error {
	return s.writeTTL(arguments[0], time.Millisecond)
}

func (s *session) writeTTL(key []byte, unit time.Duration) error {
	const noExpiry, noKey = -1, -2
	item, found, err := s.read.GetRecord(key)
	isCollection, err := s.findCollection(key, found, err)
	switch {
	case !found && !isCollection:
		s.reply.writeInteger(noKey)
	case item.ExpiresAt == 0:
		s.reply.writeInteger(noExpiry)
	default:
		remaining := s.read.MeasureLifetime(&item) - s.read.Staleness
		s.reply.writeInteger(int64(max(0, remaining.Round(unit)/unit)))
	}
	return err
}

func executeMatchPrefix(s *session, arguments [][]byte) error {
	route, found, err := s.read.MatchPrefix(arguments[0], arguments[1])
	s.writeMatch(arguments[1][:route.Length], route.Value, found)
	return err
}

func executeMatchCIDR(s *session, arguments [][]byte) error {
	address, err := netip.ParseAddr(string(arguments[1]))
	if err != nil {
		return errcode.New(errcode.InvalidRequest, "address is %.64q, expected an IPv4 or IPv6 address", arguments[1])
	}
	if err := checkPrefixSize(arguments[0]); err != nil {
		return err
	}
	network, found, err := s.read.MatchCIDR(arguments[0], address)
	s.keyBuffer = network.AppendName(s.keyBuffer[:0])
	s.writeMatch(s.keyBuffer, network.Value, found)
	return err
}

func (s *session) writeMatch(name []byte, value codec.Value, found bool) {
	if !found {
		s.reply.writeNull()
		return
	}
	s.reply.writeArray(2)
	s.reply.writeBulk(name)
	s.reply.writeValue(value)
}
