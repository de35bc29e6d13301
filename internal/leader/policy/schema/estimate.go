package schema

import (
	"encoding/json"
	"regexp/syntax"
	"strings"
)

// maxEstimatedParseSteps bounds the patterns that an estimate parses, since nothing has reserved memory for that.
const maxEstimatedParseSteps = 20_000

// EstimateValidatorMemory returns about what one compiled copy of s holds. Each concurrent check needs its own, and a
// few bytes of a pattern can compile to megabytes. The first call parses the patterns, but compiles none.
func (s *Schema) EstimateValidatorMemory() int {
	if size := s.validatorSize.Load(); size > 0 {
		return int(size)
	}
	stepCount, foldStepCount, stepLimit := 0, 0, compileStepLimit+2*len(s.text)
	// A schema that is malformed, or over the limit, fails when it is compiled.
	_ = scanPatterns(json.NewDecoder(strings.NewReader(s.text)), "", func(pattern string) {
		parseStepCount := countParseSteps(pattern)
		stepCount, foldStepCount = stepCount+parseStepCount, foldStepCount+countFoldSteps(pattern)
		if stepCount+foldStepCount >= stepLimit || parseStepCount > maxEstimatedParseSteps {
			stepCount = stepLimit
		} else if parsed, err := syntax.Parse(pattern, syntax.Perl); err == nil {
			stepCount += countInstructions(parsed)
		}
	})
	size := len(s.text)*retainedMemoryPerByte + min(stepCount, stepLimit)*memoryPerCompileStep
	s.validatorSize.Store(int64(size))
	return size
}

// scanPatterns passes the regular expressions in the next value of decoder to visit. keyword is the name of that value.
func scanPatterns(decoder *json.Decoder, keyword string, visit func(pattern string)) error {
	decoder.UseNumber()
	token, err := decoder.Token()
	if text, isString := token.(string); isString && keyword == "pattern" {
		visit(text)
	}
	opening, isContainer := token.(json.Delim)
	if !isContainer {
		return err
	}
	for err == nil && decoder.More() {
		name := ""
		if opening == '{' {
			if token, err = decoder.Token(); err != nil {
				return err
			}
			if name, _ = token.(string); keyword == "patternProperties" {
				visit(name)
			}
		}
		err = scanPatterns(decoder, name, visit)
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return err
}
