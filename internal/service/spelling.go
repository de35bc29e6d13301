package service

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store/match"
)

type exactKeysKey struct{}

// WithExactKeys returns a context whose writes may put a key that ends in a misspelled network.
func WithExactKeys(ctx context.Context) context.Context {
	return context.WithValue(ctx, exactKeysKey{}, true)
}

// checkKeySpellings refuses a put whose key ends in an address or a network that no lookup would match.
//
// "block/::ffff:192.0.2.7" would be acknowledged and block nobody. Converting it is no remedy, since a read
// or a delete of the same bytes must find the key. Some programs do mean such a key, as with the interface
// address "eth0/10.1.2.3/24", and say so in the request or in a guard. Deletes are never refused.
func (s *Service) checkKeySpellings(ctx context.Context, request *txn.Request) (err error) {
	if ctx.Value(exactKeysKey{}) != nil {
		return nil
	}
	var guards []system.Guard
	for _, ops := range [...][]kv.Op{request.Ops, request.ElseOps} {
		for i := range ops {
			if ops[i].Kind != kv.Put || ops[i].Space != kv.User {
				continue
			}
			key := string(ops[i].Key)
			name, canonical, isMisspelled := match.FindMisspelledNetwork(key)
			isDecidedByGuard := func(guard system.Guard) bool { return guard.DecidesSpelling(key) }
			if !isMisspelled || slices.ContainsFunc(guards, isDecidedByGuard) {
				continue
			}
			if !s.store.GetScope().ContainsKey(ops[i].Key) {
				return fmt.Errorf("%w: %w", ErrNeedsFullState, errcode.New(errcode.NotStored,
					"this follower does not store the guards that could allow key %.200q, which ends in an address or "+
						"network that lookups spell %s"+notStoredAdvice, key, canonical))
			}
			if guards, err = s.appendDecidingGuard(guards, key); err != nil {
				return err
			}
			if !slices.ContainsFunc(guards, isDecidedByGuard) {
				return errcode.New(errcode.InvalidRequest, "key %.200q ends in an address or network that lookups "+
					"spell %s, so none would match it; write that, or allow such keys with "+
					"`epilog guard set --prefix %.200q --exact-keys`", key, canonical, strings.TrimSuffix(key, name))
			}
		}
	}
	return nil
}

// appendDecidingGuard appends a guard that decides the spelling of key, if there is one, without its schema. It reads
// the node's own state, so that a permitted key costs no round trip to the leader.
func (s *Service) appendDecidingGuard(guards []system.Guard, key string) ([]system.Guard, error) {
	if err := s.node.CheckReady(); err != nil {
		return nil, err
	}
	read := Read{view: s.store.Acquire()}
	defer read.Release()
	err := read.Guard(func() error {
		for length := range len(key) + 1 {
			guard, _, err := system.Guards.Get(read.view, key[:length])
			if err != nil {
				return err
			} else if guard.DecidesSpelling(key) {
				guard.Schema = ""
				guards = append(guards, guard)
				break
			}
		}
		return nil
	})
	return guards, err
}
