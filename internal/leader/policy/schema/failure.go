package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

const (
	// maxFailureCount bounds the failures that a check keeps, beside those that enclose them.
	// Some belong to alternatives that turn out not to matter, so it exceeds maxDescribedCount.
	maxFailureCount   = 16
	maxDescribedCount = 5
)

// omittedFailure stands for each failure past maxFailureCount. The library does not modify it.
var omittedFailure = &jsonschema.ValidationError{}

// addFailure reports the failure of a subschema, at whose start m held earlierCount failures.
func (m *meter) addFailure(ctx *jsonschema.ValidatorContext, err error, earlierCount int) {
	if earlierCount >= maxFailureCount {
		m.failureCount = earlierCount
		ctx.AddErr(omittedFailure)
		return
	}
	m.failureCount = max(m.failureCount, earlierCount+1)
	failure, _ := errors.AsType[*jsonschema.ValidationError](err)
	if failure == omittedFailure {
		ctx.AddError(&kind.Group{}) // It names the location.
		return
	}
	if len(failure.Causes) > maxFailureCount {
		failure.Causes = slices.Clone(failure.Causes[:maxFailureCount])
	}
	ctx.AddErr(failure)
}

// addOwnFailure reports the failure of a keyword that this package checks itself.
func (m *meter) addOwnFailure(ctx *jsonschema.ValidatorContext, failure jsonschema.ErrorKind) {
	if m.failureCount >= maxFailureCount {
		ctx.AddErr(omittedFailure)
		return
	}
	m.failureCount++
	ctx.AddError(failure)
}

// describeFailure lists the first innermost causes of failure.
func describeFailure(failure *jsonschema.ValidationError) string {
	printer := message.NewPrinter(language.English)
	var descriptions []string
	var addCauses func(*jsonschema.ValidationError)
	addCauses = func(failure *jsonschema.ValidationError) {
		earlierCount := len(descriptions)
		for _, cause := range failure.Causes {
			addCauses(cause)
		}
		if len(descriptions) > earlierCount || failure.ErrorKind == nil || earlierCount == maxDescribedCount {
			return
		}
		var pointer jsontext.Pointer
		for _, name := range failure.InstanceLocation {
			pointer = pointer.AppendToken(fmt.Sprintf("%.100s", name))
		}
		descriptions = append(descriptions,
			fmt.Sprintf("at '%.300s': %.300s", pointer, failure.ErrorKind.LocalizedString(printer)))
	}
	addCauses(failure)
	return strings.Join(descriptions, "; ")
}
