package input

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/textfile"
)

// maxYAMLDepth stops an alias that refers to one of its own ancestors.
const maxYAMLDepth = 100

// parseYAML reads documents that have the shapes that parseJSON accepts.
func (p *parser) parseYAML(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return errors.New(strings.TrimPrefix(err.Error(), "yaml: "))
		}
		if err := p.addYAMLDocument(document.Content[0]); err != nil {
			return err
		}
	}
}

func (p *parser) addYAMLDocument(root *yaml.Node) (err error) {
	switch {
	case root.Kind == yaml.MappingNode:
		for i := 0; i < len(root.Content) && err == nil; i += 2 {
			err = p.addYAMLMember(root.Content[i], resolveAlias(root.Content[i+1]))
		}
	case root.Kind == yaml.SequenceNode:
		for i := 0; i < len(root.Content) && err == nil; i++ {
			err = p.addYAMLElement(resolveAlias(root.Content[i]), root.Content[i].Line)
		}
	case !isYAMLNull(root):
		err = textfile.Errorf(root.Line, `expected "key: value" or "- key"`)
	}
	return err
}

// addYAMLMember stores a scalar as written, so that 010 and 1.10 keep their
// digits, and a collection as JSON.
func (p *parser) addYAMLMember(key, value *yaml.Node) error {
	if key.Kind != yaml.ScalarNode || key.Tag == "!!merge" {
		return textfile.Errorf(key.Line, "a top-level key must be a plain or quoted string")
	}
	if isYAMLNull(value) {
		return textfile.Errorf(key.Line, `key %q has no value; write "" for an empty value`, key.Value)
	}
	entry := Entry{Key: key.Value, Value: value.Value}
	if value.Kind != yaml.ScalarNode {
		text, err := convertToJSON(value)
		if err != nil {
			return err
		}
		entry.Value = string(text)
	} else if err := checkScalarTag(value); err != nil {
		return err
	}
	return p.addEntry(entry, key.Line, RelativeKeys)
}

func (p *parser) addYAMLElement(element *yaml.Node, line int) error {
	if element.Kind == yaml.ScalarNode {
		if err := checkScalarTag(element); err != nil {
			return err
		}
		return p.addEntry(Entry{Key: element.Value, Value: p.getListValue()}, line, RelativeKeys)
	}
	text, err := convertToJSON(element)
	if err != nil {
		return err
	}
	return p.addRecord(text, line)
}

func isYAMLNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.Tag == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// checkScalarTag refuses tags such as !include, whose text is not the value.
func checkScalarTag(node *yaml.Node) error {
	switch node.Tag {
	case "!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp":
		return nil
	}
	return textfile.Errorf(node.Line, "tag %q is not supported; quote the value to store it as text", node.Tag)
}

// jsonConverter writes YAML nodes as JSON. Unlike decoding into Go values, it
// keeps the order of members and the text of numbers and dates.
type jsonConverter struct {
	output []byte
	// nodeCount bounds the expansion of aliases that produce no output.
	nodeCount int
}

func convertToJSON(node *yaml.Node) ([]byte, error) {
	var converter jsonConverter
	err := converter.appendNode(node, 0)
	return converter.output, err
}

func (c *jsonConverter) checkLimits(node *yaml.Node, depth int) error {
	if c.nodeCount++; depth > maxYAMLDepth || max(len(c.output), c.nodeCount) > kv.MaxValueSize {
		return textfile.Errorf(node.Line, "value exceeds %d levels of nesting or %d bytes", maxYAMLDepth, kv.MaxValueSize)
	}
	return nil
}

func (c *jsonConverter) appendNode(node *yaml.Node, depth int) error {
	node = resolveAlias(node)
	err := c.checkLimits(node, depth)
	switch {
	case err != nil:
	case node.Kind == yaml.MappingNode:
		c.output = append(c.output, '{')
		err = c.appendMembers(node, map[string]bool{}, depth)
		c.output = append(bytes.TrimSuffix(c.output, []byte(",")), '}')
	case node.Kind == yaml.SequenceNode:
		c.output = append(c.output, '[')
		for i := 0; i < len(node.Content) && err == nil; i++ {
			err = c.appendNode(node.Content[i], depth+1)
			c.output = append(c.output, ',')
		}
		c.output = append(bytes.TrimSuffix(c.output, []byte(",")), ']')
	default:
		err = c.appendScalar(node)
	}
	return err
}

// appendMembers appends the members of mapping that are not in written, then
// those of the mappings that it merges with "<<".
func (c *jsonConverter) appendMembers(mapping *yaml.Node, written map[string]bool, depth int) error {
	if err := c.checkLimits(mapping, depth); err != nil {
		return err
	}
	if mapping.Kind != yaml.MappingNode {
		return textfile.Errorf(mapping.Line, `"<<" must merge a mapping`)
	}
	var merged []*yaml.Node
	ownKeys := map[string]bool{}
	for i := 0; i < len(mapping.Content); i += 2 {
		key, value := resolveAlias(mapping.Content[i]), resolveAlias(mapping.Content[i+1])
		switch {
		case key.Kind != yaml.ScalarNode:
			return textfile.Errorf(key.Line, "key is not a scalar")
		case key.Tag == "!!merge" && value.Kind == yaml.SequenceNode:
			merged = append(merged, value.Content...)
		case key.Tag == "!!merge":
			merged = append(merged, value)
		case ownKeys[key.Value]:
			return textfile.Errorf(key.Line, "duplicate key %q", key.Value)
		case !written[key.Value]:
			c.appendString(key.Value)
			c.output = append(c.output, ':')
			if err := c.appendNode(value, depth+1); err != nil {
				return err
			}
			c.output = append(c.output, ',')
		}
		ownKeys[key.Value], written[key.Value] = true, true
	}
	for _, source := range merged {
		if err := c.appendMembers(resolveAlias(source), written, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (c *jsonConverter) appendScalar(node *yaml.Node) error {
	switch node.Tag {
	case "!!null":
		c.output = append(c.output, "null"...)
	case "!!bool", "!!int", "!!float":
		literal := jsontext.Value(strings.ToLower(node.Value))
		if !literal.IsValid() {
			return textfile.Errorf(node.Line, "%q is not a JSON number; write it in plain decimal, or quote it", node.Value)
		}
		c.output = append(c.output, literal...)
	default:
		c.appendString(node.Value)
	}
	return checkScalarTag(node)
}

func (c *jsonConverter) appendString(text string) {
	c.output, _ = jsontext.AppendQuote(c.output, text) // The YAML parser yields only valid UTF-8.
}
