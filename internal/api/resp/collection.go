package resp

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// A set or hash is a view of the keys under a prefix: member m of the collection
// "blocklist" is the key "blocklist/m".

func checkPrefixSize(prefix []byte) error {
	if len(prefix) > kv.MaxKeySize {
		return errcode.New(errcode.TooLarge, "prefix size in bytes is %d, over the limit of %d", len(prefix),
			kv.MaxKeySize)
	}
	return nil
}

func appendCollectionPrefix(buffer, collection []byte) []byte {
	buffer = append(buffer, collection...)
	if bytes.HasSuffix(collection, []byte("/")) || bytes.HasSuffix(collection, []byte(":")) {
		return buffer
	}
	return append(buffer, '/')
}

var errWrongType = redisError("WRONGTYPE Operation against a key holding the wrong kind of value")

func newCollectionError(name []byte) error {
	return errcode.New(errcode.InvalidRequest, "%.200q is a set or hash, which this command cannot use as a whole; "+
		"use the commands of sets and hashes, or the key %.200q of each member",
		name, string(appendCollectionPrefix(nil, name))+"MEMBER")
}

// getStoredType returns the type that a command has declared for name, or "". It may have no members any more.
func (s *session) getStoredType(name []byte) (system.CollectionType, error) {
	if len(name) == 0 || len(name) >= kv.MaxKeySize {
		return "", nil
	}
	s.keyBuffer = appendCollectionPrefix(s.keyBuffer[:0], name)
	return s.read.GetCollectionType(name, s.keyBuffer)
}

// findCollection reports whether name is a set or hash. found and lookupErr are the result of looking up its key.
func (s *session) findCollection(name []byte, found bool, lookupErr error) (hasMembers bool, err error) {
	if found || lookupErr != nil {
		return false, lookupErr
	}
	if storedType, err := s.getStoredType(name); storedType == "" {
		return false, err
	}
	return s.read.HasKeys(kv.PrefixRange(appendCollectionPrefix(nil, name)))
}

// buildMemberKey returns a key that is valid until the next call.
func (s *session) buildMemberKey(collection, member []byte) ([]byte, error) {
	if err := checkPrefixSize(collection); err != nil {
		return nil, err
	}
	s.keyBuffer = appendCollectionPrefix(s.keyBuffer[:0], collection)
	// A member that is truncated here still makes a key too long to exist.
	s.keyBuffer = append(s.keyBuffer, member[:min(len(member), kv.MaxKeySize)]...)
	return s.keyBuffer, nil
}

// lookUpMembers calls write for each member in arguments[1:] of the collection arguments[0].
func (s *session) lookUpMembers(arguments [][]byte, write func(value codec.Value, found bool)) error {
	for _, member := range arguments[1:] {
		key, err := s.buildMemberKey(arguments[0], member)
		if err != nil {
			return err
		}
		value, _, found, err := s.read.Get(key)
		if err != nil || s.reply.overflow != nil {
			return err
		}
		write(value, found)
	}
	return nil
}

func executeIsMember(s *session, arguments [][]byte) error {
	return s.lookUpMembers(arguments, func(_ codec.Value, found bool) { s.reply.writeFlag(found) })
}

func executeSMIsMember(s *session, arguments [][]byte) error {
	s.reply.writeArray(len(arguments) - 1)
	return executeIsMember(s, arguments)
}

func executeHGet(s *session, arguments [][]byte) error {
	return s.lookUpMembers(arguments, s.reply.writeOptional)
}

func executeHMGet(s *session, arguments [][]byte) error {
	s.reply.writeArray(len(arguments) - 1)
	return executeHGet(s, arguments)
}

func (s *session) scanMembers(collection []byte, visit func(member []byte, value codec.Value)) error {
	prefix, err := s.buildMemberKey(collection, nil)
	if err != nil {
		return err
	}
	return s.read.ScanRecords(kv.PrefixRange(prefix), func(item *chunk.Record) bool {
		visit(item.Key[len(prefix):], item.Value)
		return s.reply.overflow == nil
	})
}

func (s *session) countMembers(collection []byte) (count int, err error) {
	err = s.scanMembers(collection, func([]byte, codec.Value) { count++ })
	return count, err
}

func (s *session) writeMembers(
	collection []byte, writeHeader func(count int), writeMember func(member []byte, value codec.Value),
) error {
	start, count := len(s.reply.data), 0
	err := s.scanMembers(collection, func(member []byte, value codec.Value) {
		writeMember(member, value)
		count++
	})
	s.reply.insertAt(start, func() { writeHeader(count) })
	return err
}

func executeMemberCount(s *session, arguments [][]byte) error {
	count, err := s.countMembers(arguments[0])
	s.reply.writeInteger(int64(count))
	return err
}

func (s *session) writeMemberName(member []byte, _ codec.Value) { s.reply.writeBulk(member) }

func executeSMembers(s *session, arguments [][]byte) error {
	return s.writeMembers(arguments[0], s.reply.writeSet, s.writeMemberName)
}

func executeHKeys(s *session, arguments [][]byte) error {
	return s.writeMembers(arguments[0], s.reply.writeArray, s.writeMemberName)
}

func executeHVals(s *session, arguments [][]byte) error {
	return s.writeMembers(arguments[0], s.reply.writeArray, func(_ []byte, value codec.Value) {
		s.reply.writeValue(value)
	})
}

func executeHGetAll(s *session, arguments [][]byte) error {
	return s.writeMembers(arguments[0], s.reply.writeMap, func(member []byte, value codec.Value) {
		s.reply.writeBulk(member)
		s.reply.writeValue(value)
	})
}
