package render

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"text/template"
)

// textOrigins records where stored text starts within the strings that one execution of a template has derived from it.
//
// The word "default" is syntax if a key supplies it, and intended if the template does. Which of the two an action
// prints shows only at run time, since either can pass through variables, `or` and nested formats. The results of
// functions must stay plain strings for `eq`, `len` and `index`, so their origins are kept here, by content. A constant
// that equals such a result counts as stored too, which can only refuse more. It is not safe for concurrent use.
type textOrigins struct {
	// offsetsByHash has no keys of text, because a template that extends one string would keep every version of it.
	offsetsByHash map[uint64][]int
	seed          maphash.Seed
}

func newTextOrigins() *textOrigins {
	return &textOrigins{offsetsByHash: map[uint64][]int{}, seed: maphash.MakeSeed()}
}

// buildFunctions returns the functions of a template that replace those of templateFunctions.
//
// The result of one with markingPrefix is printed at once. No later call can cut or extend it, so its origin
// matters only if it can be syntax as it is. Most results are thereby spared the tracking.
func (o *textOrigins) buildFunctions() template.FuncMap {
	functions := template.FuncMap{
		markArgumentName: func(value any) any { return markUnprintable(o.markArgument(value)) },
		markSliceName: func(value any) any {
			if text, isString := value.(string); isString {
				o.recordOffsets(text, []int{0})
			}
			return value
		},
		"fromJSON": func(value any) (any, error) {
			decoded, err := decodeJSON(value)
			o.recordMemberNames(decoded)
			return decoded, err
		},
	}
	trackFormat := func(format string, operands ...any) (string, error) {
		convert := func(operands ...any) (string, error) { return formatText(format, operands...) }
		return o.trackOperands(convert, operands)
	}
	functions["printf"] = trackFormat
	functions[markingPrefix+"printf"] = func(format string, operands ...any) (string, error) {
		if text, err := formatText(format, operands...); err != nil || !canContainSyntax(text) {
			return text, err
		}
		return o.markResult(trackFormat(format, operands...))
	}
	for _, name := range convertFunctionNames {
		convert := templateFunctions[name].(func(...any) (string, error))
		functions[name] = func(operands ...any) (string, error) { return o.trackOperands(convert, operands) }
		functions[markingPrefix+name] = func(operands ...any) (string, error) {
			if text, err := convert(operands...); err != nil || !canContainSyntax(text) {
				return text, err
			}
			return o.markResult(o.trackOperands(convert, operands))
		}
	}
	for _, name := range quoteFunctionNames {
		quote := templateFunctions[name].(func(any) (string, error))
		functions[name] = func(value any) (string, error) {
			quoted, err := quote(value)
			o.trackQuoted(value, quoted)
			return quoted, err
		}
		functions[markingPrefix+name] = func(value any) (string, error) {
			quoted, err := quote(value)
			if err != nil || !canBeSyntax(quoted) {
				return quoted, err
			}
			o.trackQuoted(value, quoted)
			return o.markResult(quoted, nil)
		}
	}
	return functions
}

// trackQuoted records the origin of quoted, which is value as one argument.
func (o *textOrigins) trackQuoted(value any, quoted string) {
	if _, offsets := o.findOffsets(value); slices.Contains(offsets, 0) {
		o.recordOffsets(quoted, []int{0})
	}
}

// markResult is markArgument for the result of a function.
func (o *textOrigins) markResult(text string, err error) (string, error) {
	return o.markArgument(text).(string), err
}

// findOffsets returns what value prints, and the offsets of the stored text in it that may be or become syntax.
func (o *textOrigins) findOffsets(value any) (text string, offsets []int) {
	if stored, isStored := value.(storedText); isStored && canStartSyntax(string(stored)) {
		return stored.String(), []int{0}
	} else if text, isString := value.(string); isString && len(o.offsetsByHash) > 0 {
		return text, o.offsetsByHash[maphash.String(o.seed, text)]
	}
	return "", nil
}

// recordOffsets keeps the start of text even if that is no syntax yet, since a later call may cut or extend it.
func (o *textOrigins) recordOffsets(text string, offsets []int) {
	offsets = slices.DeleteFunc(offsets, func(offset int) bool {
		rest := text[min(offset, len(text)):]
		return !canStartSyntax(rest) || offset > 0 && !canBeSyntax(rest)
	})
	if len(offsets) > 0 {
		hash := maphash.String(o.seed, text)
		offsets = append(offsets, o.offsetsByHash[hash]...)
		slices.Sort(offsets)
		o.offsetsByHash[hash] = slices.Compact(offsets)
	}
}

func (o *textOrigins) recordMemberNames(decoded any) {
	switch decoded := decoded.(type) {
	case []any:
		for _, element := range decoded {
			o.recordMemberNames(element)
		}
	case map[string]any:
		for name, member := range decoded {
			o.recordOffsets(name, []int{0})
			o.recordMemberNames(member)
		}
	}
}

// trackOperands returns the result of convert. A second call with markers in the operands shows where they end up.
func (o *textOrigins) trackOperands(convert func(...any) (string, error), operands []any) (string, error) {
	var marked []any
	for i, operand := range operands {
		if text, offsets := o.findOffsets(operand); len(offsets) > 0 {
			if marked == nil {
				marked = slices.Clone(operands)
			}
			marked[i] = markedText(insertMarkers(text, offsets, 0))
		}
	}
	result, err := convert(operands...)
	if marked != nil && err == nil {
		var markedResult string
		markedResult, err = convert(marked...)
		_, offsets := removeMarkers(markedResult)
		o.recordOffsets(result, offsets)
	}
	return result, err
}

// markArgument ends each action that prints.
func (o *textOrigins) markArgument(value any) any {
	text, offsets := o.findOffsets(value)
	var syntaxOffsets []int
	for _, offset := range offsets {
		if canBeSyntax(text[offset:]) {
			syntaxOffsets = append(syntaxOffsets, offset)
		}
	}
	if len(syntaxOffsets) == 0 {
		return value
	}
	return insertMarkers(text, syntaxOffsets, 0)
}

// markedText is an operand with argumentMarkers, which do not count for a width or a precision.
type markedText string

func (t markedText) Format(state fmt.State, verb rune) {
	operand, offsets := removeMarkers(string(t))
	text := fmt.Sprintf(fmt.FormatString(state, verb), operand)
	shift := strings.Index(text, operand)
	if shift < 0 { // It is cut or encoded.
		countSpaces := func(text string) int { return len(text) - len(strings.TrimLeft(text, " ")) }
		shift = max(countSpaces(text)-countSpaces(operand), 0)
	}
	fmt.Fprint(state, insertMarkers(text, offsets, shift))
}

// insertMarkers puts an argumentMarker at each of the ascending offsets plus shift that text has.
func insertMarkers(text string, offsets []int, shift int) string {
	var marked strings.Builder
	var start int
	for _, offset := range offsets {
		if offset += shift; offset < len(text) {
			marked.WriteString(text[start:offset] + argumentMarker)
			start = offset
		}
	}
	return marked.String() + text[start:]
}

func removeMarkers(marked string) (text string, offsets []int) {
	parts := strings.Split(marked, argumentMarker)
	var offset int
	for _, part := range parts[:len(parts)-1] {
		offset += len(part)
		offsets = append(offsets, offset)
	}
	return strings.Join(parts, ""), offsets
}
