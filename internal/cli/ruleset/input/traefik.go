package input

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Traefik does not rebuild the document from flattened keys. Its decoder of key-value stores (pkg/config/kv):
//
//   - sorts the keys as text, so element 10 of an array precedes element 2;
//   - takes each segment of digits for an array index, and merges segments that differ only in case;
//   - joins the scalars of an array with commas, and splits the result at every comma;
//   - does not split it in a plugin's configuration, whose types it does not know. A Go plugin's slice field gets
//     the list later, but an untyped field and a WebAssembly plugin get the text "admin,ops" for [admin, ops].
//
// Its file provider also runs the file as a Go template, and parses numbers and booleans before it converts them
// to text. So in the sections that Traefik reads, flattening writes what gives the file provider's result, and
// refuses what has no such form. Other keys are not Traefik's, and none of this applies to them.

var (
	traefikSectionPattern = regexp.MustCompile(`(?i)(^|/)(` +
		`(http|tcp|udp)/(routers|services|middlewares|serversTransports)|tls/(certificates|options|stores))(/|$)`)
	traefikPluginPattern = regexp.MustCompile(`(?i)(^|/)(http|tcp)/middlewares/[^/]+/plugin/`)
	// unchangedLiteralPattern matches the unquoted numbers and booleans that the file provider keeps as written.
	unchangedLiteralPattern = regexp.MustCompile(`^(true|false|0|-?[1-9]\d*)$`)
	fractionPattern         = regexp.MustCompile(`^-?(0|[1-9]\d*)\.\d{0,5}[1-9]$`)
)

// isTraefikKey reports whether key, which may lack the prefix, is in a section of Traefik's dynamic configuration.
func (p *parser) isTraefikKey(key string) bool {
	return traefikSectionPattern.MatchString(p.Prefix + key)
}

// traefikCollection checks the children of one mapping or array in a section of Traefik.
type traefikCollection struct {
	// indexWidth is the number of digits of an array's last index.
	indexWidth int
	// names maps each name of a mapping, in lower case, to its spelling.
	names map[string]string
}

// newTraefikCollection describes the next value of document, without reading it.
func newTraefikCollection(document *jsonDocument) *traefikCollection {
	if document.PeekKind() == '{' {
		return &traefikCollection{names: map[string]string{}}
	}
	rest := bytes.TrimLeft(document.text[document.InputOffset():], ":, \t\r\n")
	array := jsontext.NewDecoder(bytes.NewBuffer(rest), jsontext.AllowDuplicateNames(true))
	_, _ = array.ReadToken() // Reading document reports any syntax error.
	elementCount := 0
	for array.PeekKind() != ']' && array.SkipValue() == nil {
		elementCount++
	}
	return &traefikCollection{indexWidth: len(strconv.Itoa(max(elementCount-1, 0)))}
}

// formatIndex pads index with zeros, so that the order of the keys is that of the elements.
func (c *traefikCollection) formatIndex(index int) string {
	return fmt.Sprintf("%0*d", c.indexWidth, index)
}

func (c *traefikCollection) checkName(name string) error {
	foldedName := strings.ToLower(strings.ToUpper(name))
	switch earlier, isRepeated := c.names[foldedName]; {
	case strings.Trim(name, "0123456789") == "":
		return fmt.Errorf("would take the name %.100q for an array index, and reject every key; add a letter to it",
			name)
	case strings.Contains(name, "/"):
		return fmt.Errorf("would split the name %.100q at its slash; rename it", name)
	case isRepeated && earlier != name:
		return fmt.Errorf("would merge %.100q with %.100q, because it ignores case; rename one", name, earlier)
	}
	c.names[foldedName] = name
	return checkTraefikText(name)
}

func checkTraefikText(text string) error {
	if strings.Contains(text, "{{") {
		return fmt.Errorf("would not run the Go template in %.100q, as its file provider does; write the result", text)
	}
	return nil
}

// checkTraefikScalar checks a value. isLiteral is set for an unquoted number or boolean.
func checkTraefikScalar(key, value string, isElement, isLiteral bool) error {
	// The file provider prints 0.5 as 0.500000. That is the same ratio, but another header.
	isEqualRatio := fractionPattern.MatchString(value) && !strings.Contains(strings.ToLower(key), "headers/")
	switch isPluginSetting := traefikPluginPattern.MatchString(key); {
	case isPluginSetting && isElement:
		return errors.New(`would give the plugin this array as one text; write "a,b" for [a, b] if the plugin ` +
			"declares the field as a Go slice, and otherwise keep this middleware in a file")
	case isPluginSetting && strings.HasPrefix(value, ","):
		return fmt.Errorf("may take %.100q for a typed list, because it starts with a comma", value)
	case isElement && strings.Contains(value, ","):
		return fmt.Errorf("would split the array element %.100q at its comma; write separate elements, or in a "+
			`regular expression \x2C for a comma and (a|aa) for a{1,2}`, value)
	case isElement && value == "":
		return errors.New("may drop an empty array element; remove it")
	case isLiteral && !unchangedLiteralPattern.MatchString(value) && !isEqualRatio:
		return fmt.Errorf("would not convert %.100s, as its file provider does; write a decimal integer, "+
			"true or false, or put text between quotes", value)
	}
	return checkTraefikText(value)
}
