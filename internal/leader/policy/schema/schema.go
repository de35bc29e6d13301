// Package schema checks values against a JSON Schema in bounded time and memory.
//
// The library that validates has no limits and cannot be cancelled. It expands a number such as
// 1e999999 in full, keeps an error for each element that fails, and takes exponential time on
// some recursive schemas. So each document is checked against limits before the library reads it,
// and each subschema is wrapped in a meter, which charges its work before it starts.
package schema

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// maxTextSize and maxTextElementCount bound a new schema. Compiling takes time that is
	// quadratic in the number of subschemas.
	maxTextSize         = 1 << 20
	maxTextElementCount = 50_000
	// The check of a value may take baseStepLimit steps, and stepLimitPerByte for each of its bytes.
	// The base is about what fits into the default timeout of a write.
	baseStepLimit    = 10_000_000
	stepLimitPerByte = 16
	// compileStepLimit, and two steps for each byte, bound the size of the patterns of a schema.
	compileStepLimit = 1_000_000
	// compiledBytesPerStep is what compiling is charged.
	compiledBytesPerStep = 2
	// memoryPerByte bounds what a byte of JSON takes once decoded. Nested objects take the most.
	memoryPerByte = 80
)

// Schema is safe for concurrent use.
type Schema struct {
	text string
	// pool holds the validators that no check is using. Each is compiled on demand.
	pool *validatorPool
	// compileStepCount is 0 before the first compilation.
	compileStepCount atomic.Int64
	// validatorSize is 0 before the first EstimateValidatorMemory.
	validatorSize atomic.Int64
}

// New returns the Schema of text, without compiling it.
func New(text string) *Schema { return &Schema{text: text, pool: &validatorPool{}} }

// CheckText returns an error unless text is a valid schema within the limits for a new one.
func CheckText(text string) error {
	if len(text) > maxTextSize {
		return fmt.Errorf("it has %d bytes, over the limit of %d", len(text), maxTextSize)
	}
	_, err := compileValidator(text, maxTextElementCount)
	return err
}

// EstimateMemory returns the most that checking a value of valueSize bytes holds. It takes constant time, so it
// includes the validator only after a call of EstimateValidatorMemory.
func (s *Schema) EstimateMemory(valueSize int) int {
	return (len(s.text)+min(valueSize, maxElementCount*len(`{"":}`)))*memoryPerByte + valueSize +
		int(s.validatorSize.Load())
}

var errBudgetExhausted = errors.New("the schema check was cancelled")

// CheckValue returns an error unless value is JSON that matches s. It ends early, with an error,
// once budget is exhausted.
func (s *Schema) CheckValue(value []byte, budget *kv.Budget) error {
	checker, err := s.takeValidator(budget)
	if err != nil {
		return err
	}
	defer s.returnValidator(checker)
	stepLimit := baseStepLimit + stepLimitPerByte*int64(len(value))
	*checker.meter = meter{budget: budget, stepLimit: stepLimit}
	return catchAbort(func() error {
		document, err := decodeDocument(value, maxElementCount, checker.meter)
		if err != nil {
			return fmt.Errorf("value %w", err)
		}
		err = checker.root.Validate(document)
		if failure, isInvalid := errors.AsType[*jsonschema.ValidationError](err); isInvalid {
			return fmt.Errorf("value does not match the schema: %s", describeFailure(failure))
		}
		return err
	})
}

func (s *Schema) takeValidator(budget *kv.Budget) (*validator, error) {
	if taken := idleValidators.takeValidator(s.pool); taken != nil {
		return taken, nil
	}
	// The steps keep the repeated compilation of an evicted schema off the leader's loop.
	if !budget.Charge(max(int64(len(s.text)/compiledBytesPerStep), s.compileStepCount.Load())) {
		return nil, errBudgetExhausted
	}
	idleValidators.evictValidators()
	compiled, err := compileValidator(s.text, maxElementCount)
	if err != nil {
		return nil, fmt.Errorf("schema is invalid: %w", err)
	}
	stepCount := max(compiled.meter.stepCount, 1)
	compiled.pool, compiled.size = s.pool, int64(len(s.text))*retainedMemoryPerByte+stepCount*memoryPerCompileStep
	if s.compileStepCount.Swap(stepCount) == 0 {
		runtime.AddCleanup(s, idleValidators.clearPool, s.pool)
	}
	return compiled, nil
}

func (s *Schema) returnValidator(returned *validator) {
	idleValidators.addValidator(returned)
	runtime.KeepAlive(s) // Its cleanup must follow.
}

// validator is a compiled schema whose subschemas and patterns charge meter. It serves one check
// at a time, because the library passes no context to them.
type validator struct {
	root  *jsonschema.Schema
	meter *meter
	// pool and size are for idleValidators.
	pool *validatorPool
	size int64
}

// compileValidator refuses references to files and URLs, which would be resolved on the leader's host.
func compileValidator(text string, elementLimit int) (*validator, error) {
	const location = "epilog:///guard"
	compiled := &validator{meter: &meter{stepLimit: compileStepLimit + 2*int64(len(text))}}
	engine := &regexpEngine{meter: compiled.meter}
	return compiled, catchAbort(func() error {
		document, err := decodeDocument([]byte(text), elementLimit, compiled.meter)
		if err != nil {
			return fmt.Errorf("it %w", err)
		}
		compiler := jsonschema.NewCompiler()
		compiler.UseLoader(jsonschema.SchemeURLLoader{})
		compiler.UseRegexpEngine(engine.compilePattern)
		compiler.AssertFormat()
		if err := compiler.AddResource(location, document); err != nil {
			return err
		}
		if compiled.root, err = compiler.Compile(location); err != nil {
			return fmt.Errorf("%.2000s", err.Error())
		}
		engine.isSchemaCompiled = true
		addMeters(compiled.root, compiled.meter)
		return nil
	})
}
