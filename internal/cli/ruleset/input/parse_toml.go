package input

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

var yamlTagsByTOMLKind = map[unstable.Kind]string{
	unstable.Bool: "!!bool", unstable.Integer: "!!int", unstable.Float: "!!float",
}

// tomlTree converts valid TOML to YAML nodes. Unlike decoding into Go values, that
// keeps lines, the order of members and the text of numbers.
type tomlTree struct {
	text []byte
	// line is the line at text[offset].
	offset, line int
	children     map[tomlChild]*yaml.Node
}

type tomlChild struct {
	parent *yaml.Node
	name   string
}

// parseTOML reads the top-level table as parseYAML reads a mapping.
func (p *parser) parseTOML(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	// Only decoding checks the rules about redefining keys and tables.
	if err := toml.Unmarshal(text, new(map[string]any)); err != nil {
		if decodeErr, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := decodeErr.Position()
			return textfile.Errorf(line, "%s", strings.TrimPrefix(err.Error(), "toml: "))
		}
		return err
	}
	tree := &tomlTree{text: text, line: 1, children: map[tomlChild]*yaml.Node{}}
	root := &yaml.Node{Kind: yaml.MappingNode}
	var syntax unstable.Parser
	syntax.Reset(text)
	for table := root; syntax.NextExpression(); {
		expression := syntax.Expression()
		if expression.Kind != unstable.KeyValue {
			table = tree.openTable(root, expression)
		} else if isDotted := tree.addKeyValue(table, expression); isDotted && table == root && !p.Flatten {
			return textfile.Errorf(tree.line, "TOML reads the dots in a key as nesting; write the key between quotes, "+
				"or pass --flatten")
		}
	}
	return p.addYAMLDocument(root)
}

// resolveKey returns the node at the key of expression below parent, and the number
// of the key's parts. It creates missing nodes as empty mappings.
func (t *tomlTree) resolveKey(parent *yaml.Node, expression *unstable.Node) (node *yaml.Node, partCount int) {
	node = parent
	for parts := expression.Key(); parts.Next(); partCount++ {
		if node.Kind == yaml.SequenceNode {
			node = node.Content[len(node.Content)-1]
		}
		end := max(t.offset, int(parts.Node().Raw.Offset))
		t.offset, t.line = end, t.line+bytes.Count(t.text[t.offset:end], []byte("\n"))
		child := tomlChild{parent: node, name: string(parts.Node().Data)}
		if t.children[child] == nil {
			t.children[child] = &yaml.Node{Kind: yaml.MappingNode, Line: t.line}
			name := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: child.name, Line: t.line}
			node.Content = append(node.Content, name, t.children[child])
		}
		node = t.children[child]
	}
	return node, partCount
}

// openTable returns the mapping that the header [name] or [[name]] starts.
func (t *tomlTree) openTable(root *yaml.Node, header *unstable.Node) *yaml.Node {
	node, _ := t.resolveKey(root, header)
	if header.Kind == unstable.Table {
		return node
	}
	element := &yaml.Node{Kind: yaml.MappingNode, Line: t.line}
	node.Kind, node.Content = yaml.SequenceNode, append(node.Content, element)
	return element
}

func (t *tomlTree) addKeyValue(table *yaml.Node, expression *unstable.Node) (isDotted bool) {
	node, partCount := t.resolveKey(table, expression)
	t.setValue(node, expression.Value())
	return partCount > 1
}

func (t *tomlTree) setValue(node *yaml.Node, value *unstable.Node) {
	switch value.Kind {
	case unstable.InlineTable:
		for members := value.Children(); members.Next(); {
			t.addKeyValue(node, members.Node())
		}
	case unstable.Array:
		node.Kind = yaml.SequenceNode
		for elements := value.Children(); elements.Next(); {
			element := &yaml.Node{Kind: yaml.MappingNode, Line: t.line}
			node.Content = append(node.Content, element)
			t.setValue(element, elements.Node())
		}
	default:
		node.Kind, node.Tag, node.Value = yaml.ScalarNode, "!!str", string(value.Data)
		if tag, found := yamlTagsByTOMLKind[value.Kind]; found {
			node.Tag = tag
		}
	}
}
