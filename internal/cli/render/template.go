package render

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/template"
	"text/template/parse"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// unescapedMarker encloses the description of a storedText that a template
// printed without escaping it. It is random so that no stored value equals it.
var unescapedMarker = rand.Text()

// wordPattern matches text that no configuration syntax splits or interprets.
var wordPattern = regexp.MustCompile(`^[\pL\pN_.:/@+\[\]-]+$`)

// isASCIIWordByte is wordPattern for each ASCII byte. It spares most text the pattern, which is much slower.
var isASCIIWordByte = func() (table [256]bool) {
	for value := range utf8.RuneSelf {
		table[value] = wordPattern.MatchString(string(rune(value)))
	}
	return table
}()

func isPlainWord(text string) bool {
	for i := range len(text) {
		if !isASCIIWordByte[text[i]] {
			return wordPattern.MatchString(text)
		}
	}
	return text != ""
}

// yamlUnprintablePattern matches the characters that json.Marshal copies, but that YAML refuses or changes.
var yamlUnprintablePattern = regexp.MustCompile(`[\x{7f}-\x{9f}\x{feff}\x{fffe}\x{ffff}]`)

// storedText is a key or value as a template sees it.
type storedText string

// String returns t if it is a single plain word. A Stringer cannot fail, so for
// other text it returns a marker that fails the whole output.
func (t storedText) String() string {
	if isPlainWord(string(t)) {
		return string(t)
	}
	return fmt.Sprintf("%s%.200q%[1]s", unescapedMarker, string(t))
}

// storedNull is JSON's null: false in a condition, and not printable.
type storedNull string

func (storedNull) String() string { return unescapedMarker + "null" + unescapedMarker }

func (storedNull) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

// storedInteger is a JSON integer: a number in a condition or comparison, which also prints as text.
type storedInteger int64

func (i storedInteger) String() string { return strconv.FormatInt(int64(i), 10) }

func (i storedInteger) Format(state fmt.State, verb rune) {
	var operand any = int64(i)
	if verb == 's' || verb == 'q' {
		operand = i.String()
	}
	fmt.Fprintf(state, fmt.FormatString(state, verb), operand)
}

// The functions that guardActions adds to a template.
const (
	markUnprintableName = "_markUnprintable"
	refuseIntegerName   = "_refuseInteger"
	markArgumentName    = "_markArgument"
	markSliceName       = "_markSlice"
	// markingPrefix and the name of one of textFunctionNames name the function that also does the work of markArgument.
	markingPrefix = "_marking_"
)

var (
	convertFunctionNames = []string{"print", "println", "html", "js", "urlquery"}
	quoteFunctionNames   = []string{"nginx", "haproxy", "json"}
	// textFunctionNames return a string that they derive from their operands.
	textFunctionNames = slices.Concat(convertFunctionNames, quoteFunctionNames, []string{"printf"})
)

var templateFunctions = template.FuncMap{
	"raw":               unwrapText,
	"nginx":             func(value any) (string, error) { return quoteNginx(unwrapText(value)) },
	"haproxy":           func(value any) (string, error) { return quoteHAProxy(unwrapText(value)) },
	"json":              encodeJSON,
	"fromJSON":          decodeJSON,
	markUnprintableName: markUnprintable,
	refuseIntegerName:   refuseInteger,
	// These replace the built-in functions.
	"print":    refuseUnescaped(fmt.Sprint),
	"println":  refuseUnescaped(fmt.Sprintln),
	"html":     refuseUnescaped(template.HTMLEscaper),
	"js":       refuseUnescaped(template.JSEscaper),
	"urlquery": refuseUnescaped(template.URLQueryEscaper),
	"printf":   formatText,
	"lt":       buildComparison(-1),
	"le":       buildComparison(-1, 0),
	"gt":       buildComparison(1),
	"ge":       buildComparison(0, 1),
}

// formatText is printf, which fails where fmt would describe a wrong verb or operand count in its result.
func formatText(format string, arguments ...any) (string, error) {
	if err := checkOperands(arguments); err != nil {
		return "", err
	}
	text := fmt.Sprintf(format, arguments...)
	if !strings.Contains(text, "%!") {
		return text, nil
	}
	// Without the operands' text and the literal percent signs, only such a description has "%!".
	blanked := slices.Clone(arguments)
	for i, argument := range blanked {
		if value := reflect.ValueOf(argument); value.Kind() == reflect.String {
			blanked[i] = reflect.Zero(value.Type()).Interface()
		}
	}
	if strings.Contains(fmt.Sprintf(strings.ReplaceAll(format, "%%", ""), blanked...), "%!") {
		return "", fmt.Errorf("the format %.200q does not fit its operands: %.200q", format, text)
	}
	return text, nil
}

// refuseUnescaped makes convert fail on a marker, which its caller could otherwise cut or encode.
func refuseUnescaped(convert func(...any) string) func(...any) (string, error) {
	return func(arguments ...any) (string, error) {
		for i, argument := range arguments {
			if integer, ok := argument.(storedInteger); ok {
				arguments[i] = integer.String() // fmt.Sprint would put a space between two numbers.
			}
		}
		return convert(arguments...), checkOperands(arguments)
	}
}

func checkEscaped(text string) error {
	if _, rest, found := strings.Cut(text, unescapedMarker); found {
		description, _, _ := strings.Cut(rest, unescapedMarker)
		return fmt.Errorf("prints %.500s unescaped; pipe it through nginx, haproxy, json or raw", description)
	}
	return nil
}

func checkOperands(arguments []any) error {
	for _, argument := range arguments {
		if text, isStored := argument.(storedText); isStored && isPlainWord(string(text)) {
			continue
		}
		if err := checkEscaped(fmt.Sprint(markUnprintable(argument))); err != nil {
			return err
		}
	}
	return nil
}

// replaceNil makes nil, which index gives for a missing member, unprintable.
func replaceNil(value any) any {
	if value == nil {
		return storedNull("")
	}
	return value
}

// markUnprintable replaces nil, and the arrays and objects that would print as several words.
func markUnprintable(value any) any {
	switch value.(type) {
	case []any, map[string]any:
		return unescapedMarker + "a JSON array or object" + unescapedMarker
	}
	return replaceNil(value)
}

// refuseInteger keeps range from counting up to a stored number where the template expects a list.
func refuseInteger(value any) (any, error) {
	if integer, ok := value.(storedInteger); ok {
		return nil, fmt.Errorf("range cannot iterate over the JSON number %d", integer)
	}
	return value, nil
}

func appendFunction(pipeline *parse.PipeNode, name string) {
	pipeline.Cmds = append(pipeline.Cmds, &parse.CommandNode{
		NodeType: parse.NodeCommand, Args: []parse.Node{parse.NewIdentifier(name)},
	})
}

// guardOutput makes the pipeline of an action that prints end with markArgument if marksArguments, and otherwise
// with markUnprintable if guardsOutput. A call costs as much as the rest of a simple action, so a pipeline that
// ends with a function that returns a string gets no further one.
func guardOutput(pipeline *parse.PipeNode, guardsOutput, marksArguments bool) {
	function, isFunction := pipeline.Cmds[len(pipeline.Cmds)-1].Args[0].(*parse.IdentifierNode)
	switch {
	case isFunction && function.Ident == "raw":
	case isFunction && slices.Contains(textFunctionNames, function.Ident):
		if marksArguments {
			function.Ident = markingPrefix + function.Ident
		}
	case marksArguments:
		appendFunction(pipeline, markArgumentName)
	case guardsOutput:
		appendFunction(pipeline, markUnprintableName)
	}
}

// guardActions ends each pipeline of a range in list with refuseInteger, and applies guardOutput to each that prints.
func guardActions(list *parse.ListNode, guardsOutput, marksArguments bool) {
	if list == nil {
		return
	}
	for _, node := range list.Nodes {
		var branch parse.BranchNode
		switch node := node.(type) {
		case *parse.ActionNode:
			lastName := node.Pipe.Cmds[len(node.Pipe.Cmds)-1].Args[0].String()
			if marksArguments && lastName == "slice" { // The built-in function does not track its operand.
				appendFunction(node.Pipe, markSliceName)
			}
			if len(node.Pipe.Decl) == 0 {
				guardOutput(node.Pipe, guardsOutput, marksArguments)
			}
		case *parse.IfNode:
			branch = node.BranchNode
		case *parse.RangeNode:
			appendFunction(node.Pipe, refuseIntegerName)
			branch = node.BranchNode
		case *parse.WithNode:
			branch = node.BranchNode
		}
		guardActions(branch.List, guardsOutput, marksArguments)
		guardActions(branch.ElseList, guardsOutput, marksArguments)
	}
}

func unwrapText(value any) string {
	if text, ok := value.(storedText); ok {
		return string(text)
	}
	return fmt.Sprint(replaceNil(value))
}

func encodeJSON(value any) (string, error) {
	encoded, err := json.Marshal(value)
	text := string(encoded)
	// json.Marshal writes this escape only for an invalid byte. It copies a stored U+FFFD.
	if strings.Contains(strings.ReplaceAll(text, `\\`, ""), `\ufffd`) {
		return "", fmt.Errorf("%.200s replaces invalid UTF-8, which JSON cannot hold", text)
	}
	if classifyBytes(text)&classUnusual == 0 {
		return text, err
	}
	return yamlUnprintablePattern.ReplaceAllStringFunc(text, func(character string) string {
		return fmt.Sprintf(`\u%04x`, []rune(character)[0])
	}), err
}

func decodeJSON(value any) (any, error) {
	text := unwrapText(value)
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var decoded any
	// Unlike json.Valid, this refuses invalid UTF-8 and unpaired surrogates, which would decode as U+FFFD.
	if !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) || decoder.Decode(&decoded) != nil {
		return nil, fmt.Errorf("value %.200q is not JSON", text)
	}
	return wrapStrings(decoded)
}

// wrapStrings converts the strings in a decoded JSON value to storedText.
// Member names must remain strings for .name to work, so they must be words.
func wrapStrings(value any) (_ any, err error) {
	switch value := value.(type) {
	case nil: // A template would print nil as "<no value>".
		return storedNull(""), nil
	case string:
		return storedText(value), nil
	case json.Number: // As text, 0 would be true in a condition and 10 below 9.
		if integer, err := value.Int64(); err == nil {
			return storedInteger(integer), nil
		} else if number, err := value.Float64(); err == nil && number == 0 {
			return storedInteger(0), nil
		}
	case []any:
		for i := 0; i < len(value) && err == nil; i++ {
			value[i], err = wrapStrings(value[i])
		}
	case map[string]any:
		for name, member := range value {
			if !isPlainWord(name) {
				return nil, fmt.Errorf("JSON member name %.200q is not a plain word", name)
			}
			value[name], err = wrapStrings(member)
			if err != nil {
				break
			}
		}
	}
	return value, err
}
