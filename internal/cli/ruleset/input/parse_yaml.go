package input

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strconv"

	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// versionDirectivePattern matches the start of a document up to the last digit of
// "%YAML 1.2". The library reads that version, but accepts only the directive for 1.1.
var versionDirectivePattern = regexp.MustCompile(`(?m)((?:\A|^\.\.\.)\s*(?:[#%].*\s*)*?^%YAML[ \t]+1\.)2\b`)

// parseYAML reads documents that have the shapes that parseJSON accepts.
func (p *parser) parseYAML(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	if bytes.Contains(text, []byte("%YAML")) {
		text = versionDirectivePattern.ReplaceAll(text, []byte("${1}1"))
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		if loadErr, ok := errors.AsType[*yaml.LoadError](err); ok {
			return describeSyntaxError(text, loadErr.Mark.Line, loadErr.Message)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := p.addYAMLDocument(document.Content[0]); err != nil {
			return err
		}
	}
}

// describeSyntaxError quotes the line, which shows a tab or a no-break space in it.
func describeSyntaxError(text []byte, line int, message string) error {
	lineCount := 0
	for content := range bytes.Lines(text) {
		lineCount++
		if lineCount == line {
			return textfile.Errorf(line, "%s, in %.100q", message, bytes.TrimRight(content, "\r\n"))
		}
	}
	return textfile.Errorf(lineCount, "%s", message)
}

func (p *parser) addYAMLDocument(root *yaml.Node) error {
	walker := &yamlWalker{parser: p}
	if err := walker.enterNode(root, 0); err != nil {
		return err
	}
	switch {
	case root.Kind == yaml.MappingNode:
		return walker.addMapping(root)
	case root.Kind == yaml.SequenceNode:
		for _, element := range root.Content {
			if err := walker.addElement(resolveAlias(element), element.Line); err != nil {
				return err
			}
		}
	case !isYAMLNull(root):
		return textfile.Errorf(root.Line, `expected "key: value" or "- key"`)
	}
	return nil
}

// addMapping adds the members of a top-level mapping.
func (w *yamlWalker) addMapping(root *yaml.Node) error {
	mapping := &mappingReader{parser: w.parser}
	err := w.scanMembers(root, 0, true, func(key, value *yaml.Node) error {
		if w.Flatten || isYAMLNull(value) {
			return w.flattenNode(value, 0, Entry{Key: key.Value}, origin{line: key.Line})
		}
		text, err := w.convertToText(value, 0)
		if err != nil {
			return err
		}
		return mapping.addMember(key.Value, text, key.Line, value.Kind != yaml.ScalarNode)
	})
	if err != nil {
		return err
	}
	return mapping.checkShape()
}

// addElement adds a key or a record of a top-level sequence.
func (w *yamlWalker) addElement(element *yaml.Node, line int) error {
	if isYAMLNull(element) {
		return textfile.Errorf(line, "element is null; write it between quotes if it is a key")
	}
	text, err := w.convertToText(element, 0)
	if err != nil {
		return err
	}
	if element.Kind != yaml.ScalarNode {
		return w.addJSONRecord([]byte(text), line)
	}
	return w.addEntry(Entry{Key: text, Value: w.getListValue()}, origin{line: line, kind: listEntry})
}

// flattenNode adds node as the value of entry or, if it is a collection, each of its
// scalars below entry.Key.
func (w *yamlWalker) flattenNode(node *yaml.Node, depth int, entry Entry, from origin) (err error) {
	if isYAMLNull(node) {
		return textfile.Errorf(from.line, `key %.200q has no value; write "" for an empty value`, entry.Key)
	}
	if node.Kind == yaml.ScalarNode {
		if entry.Value, err = w.convertToText(node, depth); err != nil {
			return err
		}
		return w.addEntry(entry, from)
	}
	isArray := node.Kind == yaml.SequenceNode
	addChild := func(name string, line int, value *yaml.Node) error {
		child, childOrigin, err := buildChild(entry, from, name, line, isArray)
		if err != nil {
			return err
		}
		return w.flattenNode(value, depth+1, child, childOrigin)
	}
	err = w.enterNode(node, depth)
	switch {
	case err != nil:
	case len(node.Content) == 0:
		err = w.addEmptyCollection(entry, from, isArray)
	case isArray:
		for i := 0; i < len(node.Content) && err == nil; i++ {
			err = addChild(strconv.Itoa(i), node.Content[i].Line, resolveAlias(node.Content[i]))
		}
	default:
		err = w.scanMembers(node, depth, false, func(key, value *yaml.Node) error {
			return addChild(key.Value, key.Line, value)
		})
	}
	return err
}
