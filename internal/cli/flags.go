package cli

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// BeforeApply refuses a flag that takes one value and was given twice. kong would
// keep the last, so a command would silently ignore one of two prefixes.
func (*rootCommand) BeforeApply(parsed *kong.Context) error {
	isGiven := map[*kong.Flag]bool{}
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || element.Resolved || flag.Target.Kind() == reflect.Slice || flag.IsBool() {
			continue
		}
		if isGiven[flag] {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		isGiven[flag] = true
	}
	return nil
}

// Validate refuses both spellings of the prefix together.
func (p *optionalPrefix) Validate() error {
	if p.Argument != "" && p.Flag != "" {
		return errors.New("the prefix is given more than once, as an argument and as --prefix")
	}
	return nil
}
