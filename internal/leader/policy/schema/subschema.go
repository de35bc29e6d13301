package schema

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// maxSubschemaDepth bounds the stack of a check.
const maxSubschemaDepth = 8 * maxDepth

// meteredSubschema is the only keyword of a wrapper that takes the place of inner.
type meteredSubschema struct {
	inner *jsonschema.Schema
	meter *meter
	// fixedStepCount is the work of inner for any value.
	fixedStepCount int
	// enum and hasUniqueItems replace those keywords of inner.
	enum           *enumSet
	hasUniqueItems bool
}

// addMeters wraps each subschema that root can reach, in place, so every reference leads to a wrapper.
func addMeters(root *jsonschema.Schema, m *meter) {
	reached := map[*jsonschema.Schema]bool{}
	collectSubschemas(reflect.ValueOf(root), reached)
	for wrapper := range reached {
		inner := new(*wrapper)
		for field, value := range reflect.ValueOf(wrapper).Elem().Fields() {
			if field.IsExported() {
				value.SetZero()
			}
		}
		// References read these from their target.
		wrapper.Location, wrapper.DraftVersion = inner.Location, inner.DraftVersion
		wrapper.RecursiveAnchor, wrapper.DynamicAnchor = inner.RecursiveAnchor, inner.DynamicAnchor
		wrapper.Extensions = []jsonschema.SchemaExt{newMeteredSubschema(inner, m)}
	}
}

// collectSubschemas uses reflection, because only an unexported field leads to the targets of $dynamicRef.
func collectSubschemas(value reflect.Value, reached map[*jsonschema.Schema]bool) {
	switch value.Kind() {
	case reflect.Pointer:
		if value.Type() == reflect.TypeFor[*jsonschema.Schema]() {
			subschema := (*jsonschema.Schema)(value.UnsafePointer())
			if subschema == nil || reached[subschema] {
				return
			}
			reached[subschema] = true
		} else if value.Type() != reflect.TypeFor[*jsonschema.DynamicRef]() {
			return
		}
		collectSubschemas(value.Elem(), reached)
	case reflect.Interface:
		collectSubschemas(value.Elem(), reached)
	case reflect.Struct:
		for i := range value.NumField() {
			collectSubschemas(value.Field(i), reached)
		}
	case reflect.Slice, reflect.Map:
		for _, element := range value.Seq2() {
			collectSubschemas(element, reached)
		}
	}
}

func newMeteredSubschema(inner *jsonschema.Schema, m *meter) *meteredSubschema {
	metered := &meteredSubschema{inner: inner, meter: m, fixedStepCount: 1, hasUniqueItems: inner.UniqueItems}
	inner.UniqueItems = false
	if inner.Enum != nil {
		metered.enum, inner.Enum = newEnumSet(inner.Enum.Values, m), nil
	}
	if inner.Const != nil {
		metered.fixedStepCount += countSteps(*inner.Const)
	}
	lookupCount := len(inner.Required) + len(inner.DependentSchemas)
	for _, names := range inner.DependentRequired {
		lookupCount += 1 + len(names)
	}
	for _, dependency := range inner.Dependencies {
		names, _ := dependency.([]string)
		lookupCount += 1 + len(names)
	}
	metered.fixedStepCount += lookupCount / lookupsPerStep
	for _, bound := range []*big.Rat{
		inner.Minimum, inner.Maximum, inner.ExclusiveMinimum, inner.ExclusiveMaximum, inner.MultipleOf,
	} {
		if bound != nil {
			metered.fixedStepCount += (bound.Num().BitLen() + bound.Denom().BitLen()) / (3 * digitsPerStep)
		}
	}
	return metered
}

// Validate implements jsonschema.SchemaExt.
func (s *meteredSubschema) Validate(ctx *jsonschema.ValidatorContext, value any) {
	m := s.meter
	if m.depth++; m.depth > maxSubschemaDepth {
		panic(abort{fmt.Errorf("the schema check nests more subschemas than its limit of %d", maxSubschemaDepth)})
	}
	m.charge(s.fixedStepCount + s.countValueSteps(value) + m.depth/lookupsPerStep)
	earlierFailureCount := m.failureCount
	err := ctx.Validate(s.inner, value, nil)
	if m.depth--; err != nil {
		m.addFailure(ctx, err, earlierFailureCount)
		return
	}
	m.failureCount = earlierFailureCount
	if s.enum != nil && !s.enum.containsValue(ctx, value, m) {
		m.addOwnFailure(ctx, &kind.Enum{Got: value, Want: s.enum.operands})
	} else if elements, isArray := value.([]any); isArray && s.hasUniqueItems {
		checkUniqueItems(ctx, elements, m)
	}
}

// countValueSteps returns the work of s.inner that grows with value, apart from its subschemas and patterns.
func (s *meteredSubschema) countValueSteps(value any) (stepCount int) {
	switch value := value.(type) {
	case string:
		if s.inner.Format != nil {
			stepCount = len(value) / digitsPerStep // Some formats split their text at each character.
		}
		return stepCount + len(value)/bytesPerStep
	case json.Number:
		stepCount = countSteps(value)
	case []any:
		stepCount = len(value) / 8
	case map[string]any:
		for name := range value {
			stepCount += bytesPerStep/4 + len(name)
		}
		stepCount /= bytesPerStep
	}
	if s.inner.Const != nil && reflect.TypeOf(value) == reflect.TypeOf(*s.inner.Const) {
		stepCount += countSteps(value)
	}
	return stepCount
}
