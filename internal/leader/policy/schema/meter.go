package schema

import (
	"encoding/json"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
)

// A step takes about a microsecond.
const (
	// bytesPerStep is for a linear pass over text, and digitsPerStep for exact arithmetic.
	bytesPerStep  = 64
	digitsPerStep = 8
	// lookupsPerStep is for map lookups and for comparisons of short strings.
	lookupsPerStep = 32
)

// meter counts the work of one check.
type meter struct {
	budget               *kv.Budget
	stepCount, stepLimit int64
	// depth counts the subschemas in progress, and failureCount the failures that they hold.
	depth, failureCount int
}

// abort is the panic that ends a check. The library has no other way to stop.
type abort struct{ err error }

// charge aborts unless stepCount more steps are allowed.
func (m *meter) charge(stepCount int) {
	if !m.budget.Charge(int64(stepCount)) {
		panic(abort{errBudgetExhausted})
	}
	if m.stepCount += int64(stepCount); m.stepCount > m.stepLimit {
		panic(abort{fmt.Errorf("the schema check takes more than its limit of %d steps", m.stepLimit)})
	}
}

// catchAbort returns the result of run, or the error of the abort that ends it.
func catchAbort(run func() error) (err error) {
	defer func() {
		recovered := recover()
		if aborted, isAbort := recovered.(abort); isAbort {
			err = aborted.err
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	return run()
}

// countSteps returns the steps of one comparison of value, or of one calculation with it.
func countSteps(value any) int {
	stepCount := 1
	switch value := value.(type) {
	case string:
		stepCount += len(value) / bytesPerStep
	case json.Number:
		stepCount += (len(value) + parseExponent(string(value))) / digitsPerStep
	case []any:
		for _, element := range value {
			stepCount += countSteps(element)
		}
	case map[string]any:
		for name, member := range value {
			stepCount += len(name)/bytesPerStep + countSteps(member)
		}
	}
	return stepCount
}
