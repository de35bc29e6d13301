package ruleset

import "github.com/hulvane/epilog/internal/cli/ruleset/input"

// Entry is one key of a rule set.
type Entry = input.Entry
