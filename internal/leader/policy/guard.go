package policy

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

type compiledGuard struct {
	system.Guard
	// modIndex is the index at which the guard was set.
	modIndex uint64
	// getSchema and getKeyRules compile on first use, so that reloading many rules is cheap.
	getSchema   func() (*Schema, error)
	getKeyRules func() (*KeyRules, error)
}

func newCompiledGuard(guard system.Guard, modIndex uint64) *compiledGuard {
	getSchema := sync.OnceValues(func() (*Schema, error) { return CompileSchema(guard.Schema) })
	getKeyRules := sync.OnceValues(func() (*KeyRules, error) { return CompileKeyRules(&guard) })
	return &compiledGuard{Guard: guard, modIndex: modIndex, getSchema: getSchema, getKeyRules: getKeyRules}
}

func (g *compiledGuard) limitsShares() bool {
	return g.MaxAddPercent != nil || g.MaxDeletePercent != nil || g.MaxChangePercent != nil
}

// CompilePutCheck returns the rules of guard that do not depend on the state.
// name is the part of a key that follows guard.Prefix. The result is safe for concurrent use.
func CompilePutCheck(guard system.Guard) func(name string, value []byte) error {
	return newCompiledGuard(guard, 0).checkPut
}

func (g *compiledGuard) checkPut(name string, value []byte) error {
	keyRules, err := g.getKeyRules()
	if err != nil {
		return err
	}
	return cmp.Or(g.checkValue(value), keyRules.checkName(name))
}

func (g *compiledGuard) check(
	state kv.Reader, writes *writeset.Set, keys kv.Range, unixTime int64, readGrant system.Grant,
) error {
	for op := range writes.ScanPuts(kv.User, keys) {
		if err := g.checkPut(string(op.Key[len(keys.Start):]), op.Value); err != nil {
			return fmt.Errorf("key %q: %w", op.Key, err)
		}
	}
	if !g.limitsShares() {
		return nil
	}
	return g.checkShares(state, writes, keys, unixTime, readGrant.AllowsRange(keys))
}

func (g *compiledGuard) checkValue(value []byte) error {
	switch {
	case g.NoEmptyValues && len(value) == 0:
		return fmt.Errorf("value is empty")
	case g.MaxValueSize > 0 && len(value) > g.MaxValueSize:
		return fmt.Errorf("value has %d bytes, over the limit of %d", len(value), g.MaxValueSize)
	case g.Schema == "":
		return nil
	}
	schema, err := g.getSchema()
	if err != nil {
		return fmt.Errorf("schema is invalid: %w", err)
	}
	return schema.checkValue(value)
}
