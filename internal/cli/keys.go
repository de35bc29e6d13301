package cli

import (
	"context"
	"slices"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
)

// keyFlags is embedded by each command that takes keys as people write them.
type keyFlags struct {
	ExactKeys bool `env:"EPILOG_EXACT_KEYS" help:"Use keys as written, even under a guard with a key type or in a list of networks."`
	Widen     bool `help:"Use the whole host or network of a list entry or typed key that has a port, URL, wildcard, zone or host bits."`
}

// fetchRules reads the key types. A write must read them linearizably, or it could change another key.
func (f keyFlags) fetchRules(
	ctx context.Context, connection *client.Client, options ...client.Option,
) (rules notation.Rules, err error) {
	if rules = (notation.Rules{Exact: f.ExactKeys, Widen: f.Widen}); !rules.Exact {
		rules.Guards, err = connection.ListGuards(ctx, options...)
	}
	if client.CodeOf(err) == client.NotFound { // The endpoint is wrong. That exit code would say that a key is absent.
		err = newExitError(exitUsage, "%w", err)
	}
	return rules, err
}

// resolveKey returns the keys that key stands for according to resolve, and reports a conversion.
func resolveKey(streams *console, resolve func(string) ([]string, error), key string) ([]string, error) {
	keys, err := resolve(key)
	if err != nil {
		return nil, newExitError(exitUsage, "%w", err)
	}
	if keys == nil {
		return []string{key}, nil
	}
	streams.printNotice("%q is stored as %s", key, input.KeyList(keys))
	return keys, nil
}

// resolveTxnKeys repeats each operation and condition of txn for every key that its own stands for.
func resolveTxnKeys(streams *console, rules notation.Rules, txn *client.Txn) error {
	ops, conditions := txn.Ops, txn.Conditions
	txn.Ops, txn.Conditions = nil, nil
	isDeletionOnly := !slices.ContainsFunc(ops, func(op client.Op) bool { return op.Kind == client.OpPut })
	for _, op := range ops {
		keys := []string{op.Key}
		var err error
		switch op.Kind {
		case client.OpPut:
			keys, err = resolveKey(streams, rules.ResolveNewKey, op.Key)
		case client.OpDelete:
			// Beside a put, the other spelling may be the key that replaces this one.
			if keys, err = resolveKey(streams, rules.ResolveKey, op.Key); isDeletionOnly {
				keys = rules.AddHostSpellings(keys)
			}
		}
		if err != nil {
			return err
		}
		for _, op.Key = range keys {
			txn.Ops = append(txn.Ops, op)
		}
	}
	for _, condition := range conditions {
		keys, err := resolveKey(streams, rules.ResolveKey, condition.Key)
		if err != nil {
			return err
		}
		for _, condition.Key = range keys {
			txn.Conditions = append(txn.Conditions, condition)
		}
	}
	return nil
}
