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
)

// Collections has, by the prefix of its members, the type of each set and hash that a Redis command has written.
//
// "SADD app:list a" and "SET app:list/a 1" store the same key, but only the first creates "app:list". The record
// tells them apart. It says nothing while the prefix has no key, so the leader removes it in the background,
// however the last member was deleted. Every write of a member puts it again, so that removal races with none.
const Collections Table[CollectionType] = "collection/"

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
