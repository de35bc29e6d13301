package policy

import (
	"bytes"
	"fmt"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/system"
	"github.com/hulvane/epilog/internal/writeset"
)

// CompileSchema compiles the text of a JSON Schema. It refuses references to
// files and URLs, which would be resolved on the leader's host.
func CompileSchema(text string) (*jsonschema.Schema, error) {
	const location = "epilog:///guard"
	document, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	compiler := jsonschema.NewCompiler()
	compiler.UseLoader(jsonschema.SchemeURLLoader{})
	compiler.AssertFormat()
	if err := compiler.AddResource(location, document); err != nil {
		return nil, err
	}
	return compiler.Compile(location)
}

type compiledGuard struct {
	system.Guard
	// getSchema compiles on first use, so that reloading many rules is cheap.
	getSchema func() (*jsonschema.Schema, error)
}

func newCompiledGuard(guard system.Guard) *compiledGuard {
	return &compiledGuard{Guard: guard, getSchema: sync.OnceValues(func() (*jsonschema.Schema, error) {
		return CompileSchema(guard.Schema)
	})}
}

func (g *compiledGuard) limitsShares() bool {
	return g.MaxAddPercent != nil || g.MaxDeletePercent != nil
}

func (g *compiledGuard) check(state kv.Reader, writes *writeset.Set, keys kv.Range) error {
	for op := range writes.ScanPuts(kv.User, keys) {
		if err := g.checkValue(op.Value); err != nil {
			return fmt.Errorf("key %q: %w", op.Key, err)
		}
	}
	if !g.limitsShares() {
		return nil
	}
	addCount, deleteCount := 0, 0
	for change := range writes.Diff(state, kv.User, keys) {
		if change.Deleted {
			deleteCount++
		} else if !change.Existed {
			addCount++
		}
	}
	if err := checkShare(state, keys, "deletes", deleteCount, g.MaxDeletePercent); err != nil {
		return err
	}
	return checkShare(state, keys, "adds", addCount, g.MaxAddPercent)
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
	document, err := jsonschema.UnmarshalJSON(bytes.NewReader(value))
	if err != nil {
		return fmt.Errorf("value is not JSON: %w", err)
	}
	return schema.Validate(document)
}

// checkShare counts only as many existing keys as it takes to allow changeCount,
// so a small change to a large prefix is cheap.
func checkShare(state kv.Reader, keys kv.Range, verb string, changeCount int, maxPercent *int) error {
	if maxPercent == nil || changeCount == 0 {
		return nil
	}
	keyCount := 0
	for range state.Scan(kv.User, keys) {
		if keyCount++; changeCount*100 <= *maxPercent*keyCount {
			return nil
		}
	}
	if keyCount == 0 {
		return nil
	}
	return fmt.Errorf("transaction %s %d keys where %d exist, over the limit of %d%%", verb, changeCount, keyCount, *maxPercent)
}
