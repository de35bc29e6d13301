package policy

import (
	"bytes"
	"fmt"
	"net/netip"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/match"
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
	// modIndex is the index at which the guard was set.
	modIndex uint64
	// getSchema compiles on first use, so that reloading many rules is cheap.
	getSchema func() (*jsonschema.Schema, error)
}

func newCompiledGuard(guard system.Guard, modIndex uint64) *compiledGuard {
	getSchema := sync.OnceValues(func() (*jsonschema.Schema, error) { return CompileSchema(guard.Schema) })
	return &compiledGuard{Guard: guard, modIndex: modIndex, getSchema: getSchema}
}

func (g *compiledGuard) limitsShares() bool {
	return g.MaxAddPercent != nil || g.MaxDeletePercent != nil || g.MaxChangePercent != nil
}

func (g *compiledGuard) check(state kv.Reader, writes *writeset.Set, keys kv.Range) error {
	for op := range writes.ScanPuts(kv.User, keys) {
		if err := g.checkValue(op.Value); err != nil {
			return fmt.Errorf("key %q: %w", op.Key, err)
		}
		if g.NetworkKeys && !isMatchableNetwork(op.Key[len(keys.Start):]) {
			return fmt.Errorf("key %q is not the prefix followed by an IP address or network in canonical form, "+
				"such as 192.0.2.0/24 or 2001:db8::/32, so no CIDR lookup would match it", op.Key)
		}
	}
	if !g.limitsShares() {
		return nil
	}
	return g.checkShares(state, writes, keys)
}

// isMatchableNetwork runs the lookup itself, so that the two cannot disagree.
func isMatchableNetwork(name []byte) bool {
	addressText, _, _ := bytes.Cut(name, []byte("/"))
	address, err := netip.ParseAddr(string(addressText))
	_, found := match.CIDR(match.KeySet{string(name): true}, "", address)
	return err == nil && found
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
