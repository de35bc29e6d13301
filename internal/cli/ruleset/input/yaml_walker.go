package input

import (
	"bytes"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// maxYAMLDepth stops an alias that refers to one of its own ancestors.
	maxYAMLDepth = 100
	// maxYAMLNodes bounds the expansion of aliases. Without aliases, a document
	// this large would take 5 GB to parse.
	maxYAMLNodes = 32 << 20
)

var (
	supportedTags = []string{"", "!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp", "!!map", "!!seq"}
	// decimalPattern matches the forms of a decimal number that JSON lacks, but not
	// a leading zero, which means octal in YAML 1.1 and nothing in YAML 1.2.
	decimalPattern = regexp.MustCompile(`^\+?(-?)(0|[1-9]\d*|)(?:\.(\d*))?(e[-+]?\d+)?$`)
	radixPattern   = regexp.MustCompile(`^[-+]?0[xob]`)
)

// yamlWalker traverses one document, resolving aliases and merge keys.
type yamlWalker struct {
	*parser
	nodeCount int
	// output holds the JSON of the value being converted.
	output []byte
}

func isYAMLNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.Tag == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// enterNode checks the limits, and refuses tags such as !include, whose text is not the value.
func (w *yamlWalker) enterNode(node *yaml.Node, depth int) error {
	w.nodeCount++
	if depth > maxYAMLDepth || w.nodeCount > maxYAMLNodes || len(w.output) > kv.MaxValueSize {
		return textfile.Errorf(node.Line, "value exceeds %d levels of nesting or %d bytes", maxYAMLDepth,
			kv.MaxValueSize)
	}
	if !slices.Contains(supportedTags, node.Tag) {
		return textfile.Errorf(node.Line, "tag %q is not supported; quote the value to store it as text", node.Tag)
	}
	return nil
}

// scanMembers visits the members of mapping, then those that it merges with "<<"
// and does not override. With allowDuplicates, mapping itself may repeat a key.
func (w *yamlWalker) scanMembers(
	mapping *yaml.Node, depth int, allowDuplicates bool, visit func(key, value *yaml.Node) error,
) error {
	var merged []*yaml.Node
	for i := 0; i < len(mapping.Content); i += 2 {
		key, value := resolveAlias(mapping.Content[i]), resolveAlias(mapping.Content[i+1])
		switch {
		case key.Kind != yaml.ScalarNode:
			return textfile.Errorf(key.Line, "key is not a scalar; write it between quotes")
		case key.Tag == "!!merge" && value.Kind == yaml.SequenceNode:
			merged = append(merged, value.Content...)
		case key.Tag == "!!merge":
			merged = append(merged, value)
		}
	}
	// The top-level mapping can have a million keys, so it is indexed only if necessary.
	var seen map[string]bool
	if len(merged) > 0 || !allowDuplicates {
		seen = map[string]bool{}
	}
	for i := 0; i < len(mapping.Content); i += 2 {
		key, value := resolveAlias(mapping.Content[i]), resolveAlias(mapping.Content[i+1])
		if key.Tag == "!!merge" {
			continue
		}
		if seen[key.Value] && !allowDuplicates {
			return textfile.Errorf(key.Line, "duplicate key %q", key.Value)
		}
		if seen != nil {
			seen[key.Value] = true
		}
		if err := w.enterNode(key, depth); err != nil {
			return err
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return w.scanMergedMembers(merged, depth+1, seen, visit)
}

func (w *yamlWalker) scanMergedMembers(
	merged []*yaml.Node, depth int, seen map[string]bool, visit func(key, value *yaml.Node) error,
) error {
	for _, source := range merged {
		source = resolveAlias(source)
		if source.Kind != yaml.MappingNode {
			return textfile.Errorf(source.Line, `"<<" must merge a mapping`)
		}
		if err := w.enterNode(source, depth); err != nil {
			return err
		}
		err := w.scanMembers(source, depth, false, func(key, value *yaml.Node) error {
			if seen[key.Value] {
				return nil
			}
			seen[key.Value] = true
			return visit(key, value)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// convertToText returns a scalar as written, so that 010 and 1.10 keep their digits,
// and a collection as JSON that keeps the order of members.
func (w *yamlWalker) convertToText(node *yaml.Node, depth int) (string, error) {
	if node.Kind == yaml.ScalarNode {
		return node.Value, w.enterNode(node, depth)
	}
	defer func() { w.output = w.output[:0] }()
	err := w.appendNode(node, depth)
	return string(w.output), err
}

func (w *yamlWalker) appendNode(node *yaml.Node, depth int) error {
	err := w.enterNode(node, depth)
	switch {
	case err != nil:
	case node.Kind == yaml.MappingNode:
		w.output = append(w.output, '{')
		err = w.scanMembers(node, depth, false, func(key, value *yaml.Node) error {
			w.appendString(key.Value)
			w.output = append(w.output, ':')
			err := w.appendNode(value, depth+1)
			w.output = append(w.output, ',')
			return err
		})
		w.output = append(bytes.TrimSuffix(w.output, []byte(",")), '}')
	case node.Kind == yaml.SequenceNode:
		w.output = append(w.output, '[')
		for i := 0; i < len(node.Content) && err == nil; i++ {
			err = w.appendNode(resolveAlias(node.Content[i]), depth+1)
			w.output = append(w.output, ',')
		}
		w.output = append(bytes.TrimSuffix(w.output, []byte(",")), ']')
	case node.Tag == "!!null":
		w.output = append(w.output, "null"...)
	case node.Tag == "!!bool" || node.Tag == "!!int" || node.Tag == "!!float":
		w.appendLiteral(node)
	default:
		w.appendString(node.Value)
	}
	return err
}

// appendLiteral appends a boolean or number. One that JSON cannot express, or whose
// value depends on the version of YAML, becomes a string.
func (w *yamlWalker) appendLiteral(node *yaml.Node) {
	literal := strings.ReplaceAll(strings.ToLower(node.Value), "_", "")
	if !jsontext.Value(literal).IsValid() {
		literal = convertNumber(literal)
	}
	if literal == "" {
		w.addNotice(node.Line, "%s is not a JSON number, and is stored as the string %[1]q", node.Value)
		w.appendString(node.Value)
	}
	w.output = append(w.output, literal...)
}

// convertNumber returns the JSON for a number such as .5, +1 or 0x1f, or "".
func convertNumber(text string) string {
	if radixPattern.MatchString(text) {
		if number, isValid := new(big.Int).SetString(text, 0); isValid {
			return number.String()
		}
	}
	match := decimalPattern.FindStringSubmatch(text)
	if match == nil || match[2]+match[3] == "" {
		return ""
	}
	sign, whole, fraction, exponent := match[1], match[2], match[3], match[4]
	if whole == "" {
		whole = "0"
	}
	if fraction != "" {
		fraction = "." + fraction
	}
	return sign + whole + fraction + exponent
}

func (w *yamlWalker) appendString(text string) {
	w.output, _ = jsontext.AppendQuote(w.output, text) // The parsers yield only valid UTF-8.
}
