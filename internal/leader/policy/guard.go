package policy

import (
	"cmp"
	"fmt"
	"iter"
	"sync"

	"github.com/hulvane/epilog/internal/leader/policy/schema"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

type compiledGuard struct {
	system.Guard
	// modIndex is the index at which the guard was set.
	modIndex uint64
	// schema is nil without one. It and getKeyRules compile on first use, so that reloading many rules is cheap.
	schema      *schema.Schema
	getKeyRules func() (*KeyRules, error)
	countedKeys *countedKeyCache
}

func newCompiledGuard(guard system.Guard, modIndex uint64) *compiledGuard {
	getKeyRules := sync.OnceValues(func() (*KeyRules, error) { return CompileKeyRules(&guard) })
	compiled := &compiledGuard{
		Guard: guard, modIndex: modIndex, getKeyRules: getKeyRules, countedKeys: &countedKeyCache{},
	}
	if guard.Schema != "" {
		compiled.schema = schema.New(guard.Schema)
	}
	return compiled
}

func (g *compiledGuard) limitsShares() bool {
	return g.MaxAddPercent != nil || g.MaxDeletePercent != nil || g.MaxChangePercent != nil
}

// CompilePutCheck returns the rules of guard that do not depend on the state.
// name is the part of a key that follows guard.Prefix. The result is safe for concurrent use.
func CompilePutCheck(guard system.Guard) func(name string, value []byte) error {
	compiled := newCompiledGuard(guard, 0)
	return func(name string, value []byte) error {
		if err := compiled.checkPut(name, value); err != nil || compiled.schema == nil {
			return err
		}
		return compiled.schema.CheckValue(value, nil)
	}
}

func (g *compiledGuard) checkPut(name string, value []byte) error {
	keyRules, err := g.getKeyRules()
	if err != nil {
		return err
	}
	return cmp.Or(g.checkValue(value), keyRules.checkName(name))
}

func (g *compiledGuard) checkPuts(puts iter.Seq[*kv.Op], prefix []byte) error {
	for op := range puts {
		if err := g.checkPut(string(op.Key[len(prefix):]), op.Value); err != nil {
			return fmt.Errorf("key %q: %w", op.Key, err)
		}
	}
	return nil
}

func (g *compiledGuard) checkValue(value []byte) error {
	switch {
	case g.NoEmptyValues && len(value) == 0:
		return fmt.Errorf("value is empty")
	case g.MaxValueSize > 0 && len(value) > g.MaxValueSize:
		return fmt.Errorf("value has %d bytes, over the limit of %d", len(value), g.MaxValueSize)
	}
	return nil
}
