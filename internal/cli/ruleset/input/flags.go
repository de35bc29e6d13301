package input

import (
	"errors"
	"fmt"
)

// flagSet is a set of the options that apply to only some files.
//
// A reader that ignored such an option would give the file another meaning than the user declared:
// with --key-column, {"cidr": "192.0.2.0/24"} is one block, and without it the key "cidr". So each
// reader marks the options that it applies, and the source refuses one that no file has applied.
type flagSet uint16

const (
	keyColumnFlag flagSet = 1 << iota
	valueColumnFlag
	lastColumnFlag
	ignoreColumnFlag
	noHeaderFlag
	listValueFlag
	flattenFlag
	widenFlag
	haproxyMatchFlag

	allFlags = ^flagSet(0)
	// perEntryFlags may first apply to any entry of a file. The others apply from its first entry.
	perEntryFlags = listValueFlag | widenFlag
)

// checkFlagsApplied refuses the first option that is set, and is not in applied.
func (o *Options) checkFlagsApplied(applied flagSet) error {
	const columnScope = "a field of records or of a table by its name, or a column of a list by its number"
	for _, option := range []struct {
		flag        flagSet
		isSet       bool
		name, scope string
	}{
		{keyColumnFlag, o.KeyColumn != "", "--key-column", "selects " + columnScope},
		{valueColumnFlag, o.ValueColumn != "", "--value-column", "selects, beside the key, " + columnScope},
		{lastColumnFlag, o.LastColumn != "", "--last-column", "selects, beside the key, " + columnScope},
		{ignoreColumnFlag, len(o.IgnoredColumns) > 0, "--ignore-column", "leaves out " + columnScope},
		{noHeaderFlag, o.NoHeader, "--no-header", "applies to CSV"},
		{listValueFlag, o.ListValue != nil, "--value", "applies to entries that have no value"},
		{flattenFlag, o.Flatten, "--flatten", "applies to JSON, YAML and TOML"},
		{widenFlag, o.Notation.Widen, "--widen",
			"applies to lists and to a prefix with a key type, and not with --exact-keys"},
		{haproxyMatchFlag, o.HAProxyMatch != "", "--haproxy-match", "applies to HAProxy's maps and ACL files"},
	} {
		if option.isSet && applied&option.flag == 0 {
			return fmt.Errorf("%s has no effect on this input: it %s; remove it, or pass --format if the input "+
				"has another format", option.name, option.scope)
		}
	}
	return nil
}

// checkFlagConflicts refuses options of which one would cancel the other.
func (o *Options) checkFlagConflicts() error {
	if o.LastColumn != "" && o.Notation.Exact {
		return errors.New("--last-column converts each range to networks, which --exact-keys prevents; remove one")
	}
	for _, selected := range []string{o.KeyColumn, o.ValueColumn, o.LastColumn} {
		if selected != "" && o.isIgnored(selected) {
			return fmt.Errorf("column %q is both selected and named in --ignore-column; remove one", selected)
		}
	}
	return nil
}

// markApplied records that flags have decided how this file is read.
func (p *parser) markApplied(flags flagSet) { p.source.appliedFlags |= flags }
