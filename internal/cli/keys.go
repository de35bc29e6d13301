package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
)

// keyFlags is embedded by each command that takes keys as people write them.
type keyFlags struct {
	ExactKeys bool `env:"EPILOG_EXACT_KEYS" help:"Use keys as written. Otherwise an address or host name at the end of a key gets the spelling that lookups find."`
	Widen     bool `help:"Use the whole host or network of a key that has a port, URL, wildcard, zone or host bits."`
}

func (f keyFlags) buildRules() notation.Rules {
	return notation.Rules{Exact: f.ExactKeys, Widen: f.Widen}
}

// normalizeTxn gives the keys of txn the spelling that apply and import store.
func (f keyFlags) normalizeTxn(
	ctx context.Context, streams *console, connection *client.Client, txn *client.Txn,
) error {
	// replacements has each key that is put, and each other key that has been looked up.
	replacements := map[string][]string{}
	for _, op := range txn.Ops {
		if op.Kind != client.OpPut {
			continue
		}
		keys, err := f.buildRules().NormalizeKey(op.Key)
		if err != nil {
			return newExitError(exitUsage, "key %w", err)
		}
		if keys != nil {
			streams.printNotice("%q is stored as %s", op.Key, input.KeyList(keys))
			replacements[op.Key] = keys
		}
	}
	resolveKey := func(key string) (keys []string, err error) {
		if keys, found := replacements[key]; found {
			return keys, nil
		}
		return f.findStoredKeys(ctx, streams, connection, key, client.WithLinearizable())
	}
	var err error
	txn.Ops, err = replaceKeys(txn.Ops, resolveKey, func(op *client.Op) *string {
		if op.Kind == client.OpPut || op.Kind == client.OpDelete {
			return &op.Key
		}
		return nil
	})
	if err != nil {
		return err
	}
	txn.Conditions, err = replaceKeys(txn.Conditions, resolveKey, func(c *client.Condition) *string { return &c.Key })
	return err
}

// replaceKeys repeats each item once for every key that its own resolves to.
// findKey returns nil for an item without a key.
func replaceKeys[T any](items []T, resolveKey func(string) ([]string, error), findKey func(*T) *string) ([]T, error) {
	replaced := make([]T, 0, len(items))
	for _, item := range items {
		key := findKey(&item)
		if key == nil {
			replaced = append(replaced, item)
			continue
		}
		keys, err := resolveKey(*key)
		if err != nil {
			return nil, err
		}
		for _, *key = range keys {
			replaced = append(replaced, item)
		}
	}
	return replaced, nil
}

// findStoredKeys returns the keys that key refers to: itself if it exists or has
// no other spelling, and otherwise what it would have been stored as.
func (f keyFlags) findStoredKeys(
	ctx context.Context, streams *console, connection *client.Client, key string, options ...client.Option,
) ([]string, error) {
	converted := f.buildRules().FindStoredKeys(key)
	if converted == nil {
		return []string{key}, nil
	}
	page, err := connection.Read(ctx, append([]string{key}, converted...), options...)
	if err != nil {
		return nil, fmt.Errorf("look up the spelling of key %q: %w", key, err)
	}
	if !slices.ContainsFunc(page.Items, func(item client.Item) bool { return item.Key == key }) {
		streams.printNotice("%q is read as %s", key, input.KeyList(converted))
		return converted, nil
	}
	if len(page.Items) > 1 {
		streams.printNotice("%q is used as written; it is also stored as %s", key, input.KeyList(converted))
	}
	return []string{key}, nil
}
