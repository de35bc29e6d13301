package system

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
)

// CollectionType is the Redis type of the keys under one prefix. Its values are the replies of TYPE.
type CollectionType string

// The collection types. The empty one means that no Redis command has declared a type.
const (
	Set  CollectionType = "set"
	Hash CollectionType = "hash"
	// Untyped is a collection of format 2, which did not record whether it is a set, a hash or neither.
	// Only the migration to format 3 stores it; see FindFormat2Collection.
	Untyped CollectionType = "untyped"
)

// Collections has, by the prefix of its members, the type of each set and hash that a Redis command has written.
//
// "SADD app:list a" and "SET app:list/a 1" store the same key, but only the first creates "app:list". The record
// tells them apart. It says nothing while the prefix has no key, so the leader removes it in the background,
// however the last member was deleted. Every write of a member puts it again, so that removal races with none.
const Collections Table[CollectionType] = "collection/"

// MaxCollectionPrefixSize is the size of the longest prefix that can have a record in Collections.
const MaxCollectionPrefixSize = kv.MaxKeySize - len(Collections)

// FindFormat2Collection returns the prefix of the collection of which format 2 took key for a member, or nil.
// It stored no types, and so took each name without "/", ":" or "." for a collection.
func FindFormat2Collection(key []byte) (prefix []byte) {
	if end := bytes.IndexAny(key, "/:."); end > 0 && key[end] == '/' && end < MaxCollectionPrefixSize {
		return key[:end+1]
	}
	return nil
}

// BuildCollectionOp returns the operation that declares the type of the keys under prefix.
func BuildCollectionOp(prefix []byte, collectionType CollectionType) kv.Op {
	return Collections.Put(string(prefix), collectionType)
}

// ParseCollectionOp returns the prefix of op, if op is a result of BuildCollectionOp.
func ParseCollectionOp(op *kv.Op) (prefix []byte, isCollectionOp bool) {
	if op.Space != kv.System || !Collections.Contains(op.Key) {
		return nil, false
	}
	hasType := bytes.Equal(op.Value, []byte(`"`+Set+`"`)) || bytes.Equal(op.Value, []byte(`"`+Hash+`"`))
	return op.Key[len(Collections):], op.Kind == kv.Put && op.TTL == 0 && op.ExpiresAt == 0 && hasType
}
