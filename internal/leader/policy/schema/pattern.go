package schema

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

const (
	// maxPatternSize bounds a regular expression. One byte of it can take 2 KiB once parsed.
	maxPatternSize = 64 << 10
	// transitionsPerStep is for matching, which at worst runs each instruction at each byte.
	transitionsPerStep = 128
	// A match of more than maxUninterruptedSteps reads its text through meteredText.
	maxUninterruptedSteps = 1000
	// foldedRangeSteps is the work of ignoring the case of a range that spans all of Unicode.
	foldedRangeSteps = 4000
)

// regexpEngine compiles the patterns of a schema, and then checks the values that have the format "regex".
type regexpEngine struct {
	meter            *meter
	isSchemaCompiled bool
}

// compilePattern is a jsonschema.RegexpEngine.
func (e *regexpEngine) compilePattern(text string) (jsonschema.Regexp, error) {
	if len(text) > maxPatternSize && e.isSchemaCompiled {
		return nil, fmt.Errorf("it has %d bytes, over the limit of %d", len(text), maxPatternSize)
	}
	e.meter.charge(countParseSteps(text) + countFoldSteps(text))
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil || e.isSchemaCompiled {
		return nil, err
	}
	instructionCount := countInstructions(parsed)
	e.meter.charge(instructionCount)
	compiled, err := regexp.Compile(text)
	return &meteredPattern{Regexp: compiled, instructionCount: instructionCount, meter: e.meter}, err
}

func countParseSteps(text string) int {
	const unicodeClassSteps = 50
	return 1 + len(text) + unicodeClassSteps*(strings.Count(text, `\p`)+strings.Count(text, `\P`))
}

// ignoreCaseFlag finds each group that may set the flag i.
var ignoreCaseFlag = regexp.MustCompile(`\(\?[msU]*i`)

// countFoldSteps bounds the work of ignoring the case of the ranges in text. That takes time, but retains no memory.
func countFoldSteps(text string) int {
	hasWideRune := strings.Contains(text, `\x{`) || utf8.RuneCountInString(text) < len(text)
	if hasWideRune && ignoreCaseFlag.MatchString(text) {
		return foldedRangeSteps * strings.Count(text, "-")
	}
	return 0
}

// countInstructions estimates the size of the program of parsed, in which each repetition is expanded.
func countInstructions(parsed *syntax.Regexp) int {
	count := 1
	if parsed.Op == syntax.OpLiteral {
		count = len(parsed.Rune)
	}
	for _, operand := range parsed.Sub {
		count += countInstructions(operand)
	}
	if parsed.Op == syntax.OpRepeat {
		count *= max(parsed.Min, parsed.Max, 1)
	}
	return count
}

type meteredPattern struct {
	*regexp.Regexp
	instructionCount int
	meter            *meter
}

// MatchString implements jsonschema.Regexp.
func (p *meteredPattern) MatchString(text string) bool {
	stepCount := 1 + len(text)*p.instructionCount/transitionsPerStep
	if stepCount > maxUninterruptedSteps {
		return p.MatchReader(&meteredText{Reader: strings.NewReader(text), pattern: p})
	}
	p.meter.charge(stepCount)
	return p.Regexp.MatchString(text)
}

// meteredText charges a match as it advances.
type meteredText struct {
	*strings.Reader
	pattern         *meteredPattern
	transitionCount int
}

// ReadRune implements io.RuneReader.
func (t *meteredText) ReadRune() (rune, int, error) {
	if t.transitionCount += t.pattern.instructionCount; t.transitionCount >= transitionsPerStep {
		t.pattern.meter.charge(t.transitionCount / transitionsPerStep)
		t.transitionCount %= transitionsPerStep
	}
	return t.Reader.ReadRune()
}
