package bundle

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v4"
)

// AllPrefixes is the element of a PrefixList that covers every key. The empty
// prefix cannot serve: an unset variable or a trailing comma would produce it.
const AllPrefixes = "*"

// PrefixList is a setting that holds key prefixes.
type PrefixList []string

// String returns l as the value of a flag.
func (l PrefixList) String() string {
	escaped := make([]string, len(l))
	for i, prefix := range l {
		escaped[i] = strings.ReplaceAll(prefix, ",", `\,`)
	}
	return strings.Join(escaped, ",")
}

// UnmarshalYAML accepts a sequence, or a string of prefixes separated by commas.
func (l *PrefixList) UnmarshalYAML(value *yaml.Node) error {
	if err := (*AddressList)(l).UnmarshalYAML(value); err != nil || value.Kind == yaml.ScalarNode {
		return err
	}
	_, err := l.parsePrefixes() // A flag would drop a final empty element.
	return err
}

// parsePrefixes returns the literal prefixes, with "" for AllPrefixes.
func (l PrefixList) parsePrefixes() ([]string, error) {
	var prefixes []string
	for i, element := range l {
		element = strings.TrimSpace(element)
		switch {
		case element == AllPrefixes:
			prefixes = append(prefixes, "")
		case element == "":
			return nil, fmt.Errorf("prefix %d is empty; to allow every key, write %q", i+1, AllPrefixes)
		case strings.HasSuffix(element, "*"):
			return nil, fmt.Errorf("prefix %q is not a pattern; write %q", element, strings.TrimRight(element, "*"))
		default:
			prefixes = append(prefixes, element)
		}
	}
	return prefixes, nil
}
