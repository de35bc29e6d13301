package input

import (
	"bytes"
	"errors"
	"io"
	"regexp"

	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
)

// versionDirectivePattern matches the start of a document up to the last digit of
// "%YAML 1.2". The library reads that version, but accepts only the directive for 1.1.
var versionDirectivePattern = regexp.MustCompile(`(?m)((?:\A|^\.\.\.)\s*(?:[#%].*\s*)*?^%YAML[ \t]+1\.)2\b`)

// byteOrderMarksPattern matches the start of a line and the byte-order marks after it.
var byteOrderMarksPattern = regexp.MustCompile(`(\A|[\r\n])\x{FEFF}+`)

// parseYAML reads documents that have the shapes that parseJSON accepts.
func (p *parser) parseYAML(input io.Reader) error {
	text, err := textfile.ReadAll(input, maxDocumentSize)
	if err != nil {
		return err
	}
	// Concatenating files leaves their byte-order marks at the start of lines, where they would join a key.
	if bytes.ContainsRune(text, '\ufeff') {
		line := 0
		for content := range bytes.Lines(text) {
			if line++; line > 1 && bytes.HasPrefix(content, []byte("\ufeff")) { // It may be within a quoted scalar.
				p.addNotice(line, "the byte-order mark at the start of the line is left out")
			}
		}
		text = byteOrderMarksPattern.ReplaceAll(text, []byte("$1"))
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

// addYAMLDocument converts root to JSON, so that one reader knows the shapes of a document.
func (p *parser) addYAMLDocument(root *yaml.Node) error {
	if root.Kind == yaml.ScalarNode && root.Tag == "!!null" {
		return nil
	} else if root.Kind == yaml.ScalarNode {
		return textfile.Errorf(root.Line, `expected "key: value" or "- key"`)
	}
	converter := &yamlConverter{parser: p, entryDepth: 1, literalLines: map[int]bool{}}
	if root.Kind == yaml.SequenceNode {
		converter.entryDepth = 2 // The fields of its records.
	}
	if err := converter.appendNode(root, 0); err != nil {
		return err
	}
	document := newJSONDocument(converter.output, 0)
	document.sourceLines, document.literalLines = converter.sourceLines, converter.literalLines
	return p.addJSONDocument(document)
}
