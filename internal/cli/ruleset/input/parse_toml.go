package input

import (
	"bytes"
	"errors"
	"io"

	"github.com/pelletier/go-toml/v2/unstable"
	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

var yamlTagsByTOMLKind = map[unstable.Kind]string{
	unstable.Bool: "!!bool", unstable.Integer: "!!int", unstable.Float: "!!float",
}

// tomlTree converts TOML's syntax to YAML nodes. Unlike decoding into Go values, that
// keeps lines, the order of members and the text of numbers, and it takes linear time.
type tomlTree struct {
	text []byte
	// line is the line at text[offset].
	offset, line int
	children     map[tomlName]tomlChild
}

type tomlName struct {
	parent *yaml.Node
	name   string
}

type tomlChild struct {
	node *yaml.Node
	// kind is that of the expression that defined node: KeyValue, Table or ArrayTable.
	kind unstable.Kind
}

// parseTOML reads the top-level table as parseYAML reads a mapping.
func (p *parser) parseTOML(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	tree := &tomlTree{text: text, line: 1, children: map[tomlName]tomlChild{}}
	root := &yaml.Node{Kind: yaml.MappingNode, Line: 1}
	var syntax unstable.Parser
	syntax.Reset(text)
	for table := root; err == nil && syntax.NextExpression(); {
		expression := syntax.Expression()
		if expression.Kind != unstable.KeyValue {
			table, err = tree.openTable(root, expression)
			continue
		}
		err = tree.addKeyValue(table, expression)
		if parts := expression.Key(); err == nil && table == root && !p.Flatten && parts.Next() && !parts.IsLast() {
			err = textfile.Errorf(tree.line, "TOML reads the dots in a key as nesting; write the key between quotes, "+
				"or pass --flatten")
		}
	}
	if syntaxErr, ok := errors.AsType[*unstable.ParserError](syntax.Error()); ok {
		// Highlight is a part of text, so the two have the same end of capacity.
		tree.advanceTo(cap(text) - cap(syntaxErr.Highlight))
		return describeSyntaxError(text, tree.line, syntaxErr.Message)
	}
	if err = errors.Join(err, syntax.Error()); err != nil {
		return err
	}
	return p.addYAMLDocument(root)
}

func (t *tomlTree) advanceTo(offset int) {
	end := max(t.offset, min(offset, len(t.text)))
	t.offset, t.line = end, t.line+bytes.Count(t.text[t.offset:end], []byte("\n"))
}

// resolveKey returns the node that expression defines below parent. It creates
// missing nodes as empty mappings.
func (t *tomlTree) resolveKey(parent *yaml.Node, expression *unstable.Node) (*yaml.Node, error) {
	for parts := expression.Key(); parts.Next(); {
		if parent.Kind == yaml.SequenceNode {
			parent = parent.Content[len(parent.Content)-1]
		}
		t.advanceTo(int(parts.Node().Raw.Offset))
		name := tomlName{parent: parent, name: string(parts.Node().Data)}
		kind := unstable.Table
		if parts.IsLast() {
			kind = expression.Kind
		}
		child, isDefined := t.children[name]
		if !isDefined {
			child = tomlChild{node: &yaml.Node{Kind: yaml.MappingNode, Line: t.line}, kind: kind}
			t.children[name] = child
			key := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: name.name, Line: t.line}
			parent.Content = append(parent.Content, key, child.node)
		} else if child.kind == unstable.KeyValue || parts.IsLast() && child.kind != kind {
			return nil, textfile.Errorf(t.line, "duplicate key %.200q, first on line %d", name.name, child.node.Line)
		}
		parent = child.node
	}
	return parent, nil
}

// openTable returns the mapping that the header [name] or [[name]] starts.
func (t *tomlTree) openTable(root *yaml.Node, header *unstable.Node) (*yaml.Node, error) {
	node, err := t.resolveKey(root, header)
	if err != nil || header.Kind == unstable.Table {
		return node, err
	}
	element := &yaml.Node{Kind: yaml.MappingNode, Line: t.line}
	node.Kind, node.Content = yaml.SequenceNode, append(node.Content, element)
	return element, nil
}

func (t *tomlTree) addKeyValue(table *yaml.Node, expression *unstable.Node) error {
	node, err := t.resolveKey(table, expression)
	if err != nil {
		return err
	}
	return t.setValue(node, expression.Value())
}

func (t *tomlTree) setValue(node *yaml.Node, value *unstable.Node) (err error) {
	switch value.Kind {
	case unstable.InlineTable:
		for members := value.Children(); err == nil && members.Next(); {
			err = t.addKeyValue(node, members.Node())
		}
	case unstable.Array:
		node.Kind = yaml.SequenceNode
		for elements := value.Children(); err == nil && elements.Next(); {
			element := &yaml.Node{Kind: yaml.MappingNode, Line: t.line}
			node.Content = append(node.Content, element)
			err = t.setValue(element, elements.Node())
		}
	default:
		node.Kind, node.Tag, node.Value = yaml.ScalarNode, "!!str", string(value.Data)
		if tag, found := yamlTagsByTOMLKind[value.Kind]; found {
			node.Tag = tag
		}
	}
	return err
}
