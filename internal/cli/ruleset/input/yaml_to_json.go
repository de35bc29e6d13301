package input

import (
	"bytes"
	"cmp"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/cli/textfile"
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

// yamlConverter converts one document to JSON. It resolves aliases and merge keys, and keeps the order of members.
type yamlConverter struct {
	*parser
	// entryDepth is the depth of the scalars that are keys or values of entries. Deeper ones are
	// parts of a nested value, unless that is flattened.
	entryDepth int
	nodeCount  int
	// output has each node on a line of its own, and sourceLines the line of that node in the file.
	output      []byte
	sourceLines []int
	// literalLines becomes that of the jsonDocument. Only flattening needs it.
	literalLines map[int]bool
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// enterNode checks the limits, and refuses tags such as !include, whose text is not the value.
func (c *yamlConverter) enterNode(node *yaml.Node, depth int) error {
	c.nodeCount++
	if depth > maxYAMLDepth || c.nodeCount > maxYAMLNodes || len(c.output) > maxDocumentSize {
		return textfile.Errorf(node.Line, "document exceeds %d levels of nesting or %d bytes", maxYAMLDepth,
			maxDocumentSize)
	}
	if !slices.Contains(supportedTags, node.Tag) {
		return textfile.Errorf(node.Line, "tag %q is not supported; quote the value to store it as text", node.Tag)
	}
	return nil
}

type yamlMember struct{ key, value *yaml.Node }

// listMembers returns the members of mapping, then those that it merges with "<<" and does
// not override. The top-level mapping may repeat a key, because Load compares the values.
func (c *yamlConverter) listMembers(mapping *yaml.Node, depth int) (members []yamlMember, err error) {
	var sources []*yaml.Node
	isListed := map[string]bool{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		switch key, value := resolveAlias(pair[0]), resolveAlias(pair[1]); {
		case key.Kind != yaml.ScalarNode:
			return nil, textfile.Errorf(key.Line, "key is not a scalar; write it between quotes")
		case key.Tag == "!!merge" && value.Kind == yaml.SequenceNode:
			sources = append(sources, value.Content...)
		case key.Tag == "!!merge":
			sources = append(sources, value)
		case isListed[key.Value] && depth > 0:
			return nil, textfile.Errorf(key.Line, "duplicate key %q", key.Value)
		default:
			members, isListed[key.Value] = append(members, yamlMember{key, value}), true
			err = cmp.Or(err, c.enterNode(key, depth))
		}
	}
	for i := 0; i < len(sources) && err == nil; i++ {
		var merged []yamlMember
		if source := resolveAlias(sources[i]); source.Kind != yaml.MappingNode {
			err = textfile.Errorf(source.Line, `"<<" must merge a mapping`)
		} else if err = c.enterNode(source, depth+1); err == nil {
			merged, err = c.listMembers(source, depth+1)
		}
		for _, member := range merged {
			if !isListed[member.key.Value] {
				members, isListed[member.key.Value] = append(members, member), true
			}
		}
	}
	return members, err
}

// startLine starts the line of output that belongs to node.
func (c *yamlConverter) startLine(node *yaml.Node) {
	if c.sourceLines = append(c.sourceLines, node.Line); len(c.output) > 0 {
		c.output = append(c.output, '\n')
	}
}

// appendNode appends a scalar that is an entry's key or value as a string, so that 010 and 1.10 keep their digits.
func (c *yamlConverter) appendNode(node *yaml.Node, depth int) error {
	c.startLine(node)
	node = resolveAlias(node)
	err := c.enterNode(node, depth)
	isLiteral := node.Tag == "!!bool" || node.Tag == "!!int" || node.Tag == "!!float"
	switch {
	case err != nil:
	case node.Kind == yaml.MappingNode:
		var members []yamlMember
		members, err = c.listMembers(node, depth)
		c.output = append(c.output, '{')
		for i := 0; i < len(members) && err == nil; i++ {
			c.startLine(members[i].key)
			c.appendString(members[i].key.Value)
			c.output = append(c.output, ':')
			err = c.appendNode(members[i].value, depth+1)
			c.output = append(c.output, ',')
		}
		c.output = append(bytes.TrimSuffix(c.output, []byte(",")), '}')
	case node.Kind == yaml.SequenceNode:
		c.output = append(c.output, '[')
		for i := 0; i < len(node.Content) && err == nil; i++ {
			err = c.appendNode(node.Content[i], depth+1)
			c.output = append(c.output, ',')
		}
		c.output = append(bytes.TrimSuffix(c.output, []byte(",")), ']')
	case node.Tag == "!!null":
		c.output = append(c.output, "null"...)
	case isLiteral && c.Flatten:
		c.literalLines[len(c.sourceLines)-1] = true
		c.appendString(node.Value)
	case isLiteral && depth > c.entryDepth:
		c.appendLiteral(node)
	default:
		c.appendString(node.Value)
	}
	return err
}

// appendLiteral appends a boolean or number. One that JSON cannot express, or whose
// value depends on the version of YAML, becomes a string.
func (c *yamlConverter) appendLiteral(node *yaml.Node) {
	literal := strings.ReplaceAll(strings.ToLower(node.Value), "_", "")
	if !jsontext.Value(literal).IsValid() {
		literal = convertNumber(literal)
	}
	if literal == "" {
		c.addNotice(node.Line, "%s is not a JSON number, and is stored as the string %[1]q", node.Value)
		c.appendString(node.Value)
	} else if literal != node.Value {
		c.addNotice(node.Line, "%s is stored as %s; write it between quotes to keep it as text", node.Value, literal)
	}
	c.output = append(c.output, literal...)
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
	sign, whole, fraction, exponent := match[1], cmp.Or(match[2], "0"), match[3], match[4]
	return sign + strings.TrimSuffix(whole+"."+fraction, ".") + exponent
}

func (c *yamlConverter) appendString(text string) {
	c.output, _ = jsontext.AppendQuote(c.output, text) // The parsers yield only valid UTF-8.
}
